# On a sparse mosaic, an empty sample passed for a sound one

A tester of clients and numbers labeled a strip of Dubai in a frame 4,800 pixels wide. `--guide` changed 68 pixels where it changes 8,689 in a tight frame, and the job said `converged`. At two sites far apart `--filter` was skipped, weights took a guide in other units, and probabilities passed for logits.

**Cause.** Four samples were each a fixed lattice over the frame. When no window met any data, the guide counted as flat, and each check passed because it had seen nothing. The same tester saw that one infinite pixel made the guide's mean contrast so large that every other edge vanished.

**Fix.** `model::Sampler` serves all four. It keeps the first lattice if half of its windows are useful, so full rasters keep their bits. Otherwise it halves the lattice's spacing until it has enough, in the end covering every pixel, and skips the parts that are known to have no file, chunk or block. The guide's mean leaves out pairs that lie 1e19 or more apart.

**Tests.** `tests/test_sparse_data.py` compares a tight frame with three vast ones. `model::sample` finds a single pixel anywhere.

**Cost.** The bits change where more than half of a guide's frame is empty or flat. A raster that is blank nearly everywhere, and stores its blank blocks, is read up to a few times over by one thread before its job begins. For one small site in a GeoTIFF of 50,000 pixels a side, a tester measured 27 s with tiles and 94 s with strips on a busy machine, against 0.5 s before.
