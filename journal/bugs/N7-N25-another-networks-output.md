# N7, N25. `predict` kept another network's or image's output

**How it showed.** After an interruption, a call with another network finished without a word, and 59% of the pixels were the old network's. A finished store was returned whole. A change in 35 rows of an array went unnoticed.

**The cause.** The store's plan knew nothing of the network, and only a sample of an array.

**The fix.** The plan holds a digest of the whole array, and of the weights of an ONNX file or a PyTorch module. Every later call first makes one stored window again, and is refused if a byte differs by more than 2.
That window is the one, of [16 that are not blank](N28-a-blank-probe.md), that compresses worst, since networks agree on a blank. A run makes its first window alone, and checks every chunk that another writer has stored meanwhile. If two networks have both written chunks, the store is marked, and is never finished.

**N25, narrowed.** A plain function or an ONNX session that differed from the earlier one only outside that window still passed, as a network does whose head was tuned for a rare class.
The plan now also holds digests of the arrays, tensors, fractions, ONNX models and named code that the network refers to, through closures, defaults, globals and attributes. If any has been replaced, every stored window is made again and compared. So a false alarm costs only time.
If such a network agrees everywhere and goes on, the store is marked, and is checked wholly from then on.

It also digests the files of weights that the network names, in a path or in its text, and bytes that it holds. That covers the class that loads `model.pt` on each worker, after the file was trained again.

**What stays open, and why no fix is possible.** Whether two functions are equal cannot be decided from their text, and a function may read its weights from anywhere. For any stored window that a call does not make again, there is a function that differs only there.
So the only complete check is to make every stored window again, unless the network is an ONNX file. That is to give up resuming, which is promised too ("only the missing chunks are computed"), and is tested with a function that is worded differently from the first.
Whole numbers cannot count as weights for the same reason: a counter of calls is one. They, weights that were only added or swapped, and those in a folder or in a file whose name is put together are therefore not seen. Nor is the text of a `lambda`, unless it [wraps no other code](N31-what-a-network-refers-to.md).
The digest of a PyTorch module has not been run, for want of PyTorch.

**A second attempt** tried that complete check: make every stored window again, unless the network is an ONNX file or a PyTorch module. It is one line, and the test that is expected to fail then passes.
But 24 cases that count the network's calls fail, because nothing is resumed: after 7 windows of 12, the next call makes all 12. That costs more than time. A run that takes longer than its machine stays up would never finish, since each call must get through every window.
It would hit each interrupted run of a function or a class, which is how a network is given to Ray. N25 needs a changed network, the old output's name, a change that we cannot see, and the same output on the most varied of 16 windows. So the attempt was undone.
No rule lies between the two. One that trusts a function whose code and contents look the same is fooled by a file or a server that it reads. A keyword by which the user names the network's version would be a new feature, and says no more than a new output's name does.

**The test.** `python/test_predict.py`: another network or image is refused, two networks at once, an ONNX file, other weights or code in nine places, and a file of weights that is named in four ways. A fifth way is expected to fail.
Seven cases there resumed or raced with a network that was random on purpose, which is this bug. They now use one network whose output differs by rounding alone, so they still show that a stored chunk is never rewritten and that the first writer wins. They count exactly one more call, and the race is also run with another network, which must be refused.

**The cost.** A resumed or finished run calls the network once more. The first window has no others beside it. An array is read once more, and the network's weights are hashed. A network that is random, as under dropout, cannot be resumed.
