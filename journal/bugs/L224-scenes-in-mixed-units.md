# Learning took scenes in mixed units

A tester of learning and the numbers left this as a lead, and its fixer repeated it. One scene had bytes and another fractions of 1, and `learn` fitted one set of weights to both without a word.

**Cause.** Units were compared only between weights and the image that they label.

**Fix.** Each scene is sampled, and the scenes are sorted by each band's median size. A gap of 25 times is refused if three or more bands all have it, or if fractions of 1 stand against whole numbers. So snow, heights and collars of -9999 pass, and so do units that are closer than that.

**Tests.** `tests/test_unlike_scenes.py`.

**Cost.** One more sample of each scene is read before learning.
