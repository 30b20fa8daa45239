# N31. `predict` crashed, or filled the memory, on what a network refers to

**How it showed.** The search for a function's weights ([N25](N7-N25-another-networks-output.md)) raised an exception on a proxy, or on a class without a module. It ran through a list that makes its items on demand,
and copied a memory-mapped mosaic whole. A list of many fractions made a plan of megabytes, which every window read several times.
It also missed weights in `__slots__`, and behind a static method or a cached function.

**The cause.** The search ran the objects' own code, and had a limit only on their number.

**The fix.** It reads attributes and items without their objects' code, and passes over any object that still raises an exception. Arrays are hashed in pieces, one of over 16 million numbers is sampled, and the search ends after a billion.
Digests beyond the first thousand share one. The code of a function that wraps no other and keeps no state now counts as a weight, so two such functions are told apart whatever their names.

**The test.** `python/test_predict.py`: a network may refer to anything, other weights or code in three more places, and a function that differs in one window.

**The cost.** A change to a few numbers of a very large array can go unseen. A network that keeps a timer or running statistics looks changed, so it resumes only after every stored window has been made again. A warning now says so.
