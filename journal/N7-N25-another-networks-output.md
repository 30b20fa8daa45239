# N7, N25. `predict` kept another network's or image's output

**How it showed.** After an interruption, a call with another network finished without a word, and 59% of the pixels were the old network's. A finished store was returned whole. A change in 35 rows of an array went unnoticed.

**The cause.** The store's plan knew nothing of the network, and only a sample of an array.

**The fix.** The plan holds a digest of the whole array, and of the weights of an ONNX file or a PyTorch module. Every later call first makes one stored window again, and is refused if a byte differs by more than 2.
That window is the one, of [16 that are not blank](N28-a-blank-probe.md), that compresses worst, since networks agree on a blank. A run makes its first window alone, and checks every chunk that another writer has stored meanwhile. If two networks have both written chunks, the store is marked, and is never finished.
A plain function that differs from the earlier one only outside the checked window still passes (N25, open). To see that would take running it everywhere, which is what resuming is there to spare, and a function's code does not say which weights it loads. The digest of a PyTorch module has not been run, for want of PyTorch.

**The test.** `python/test_predict.py`: another network or image is refused, two networks at once, an ONNX file.
Seven cases there resumed or raced with a network that was random on purpose, which is this bug. They now use one network whose output differs by rounding alone, so they still show that a stored chunk is never rewritten and that the first writer wins. They count exactly one more call, and the race is also run with another network, which must be refused.

**The cost.** A resumed or finished run calls the network once more. The first window has no others beside it. An array is read once more. A network that is random, as under dropout, cannot be resumed.
