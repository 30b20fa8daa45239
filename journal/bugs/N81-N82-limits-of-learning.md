# N81, N82. Two limits of learning (open)

Both were known, and had no test. No new fix was tried for either. Their tests are in `tests/test_open_limits.py`.

**N81.** Weights from one place [refuse some sound images of another](an-image-in-other-tones.md). The test has a place whose ground is far less varied, and which the trusted weights label rightly. Its bytes are those of an image in wrong tones.

**N82.** [Learning from small polygons](../vector-files-in-and-out.md) costs by the ground that they touch, and not by their pixels. The test compares the processor time for the same annotated pixels, in one area and scattered.
