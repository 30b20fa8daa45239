# I603. An error's advice threw the guide's resolution away

**How it showed.** With scores at 8 m and an image at 1 m, the error said to warp the image onto the scores' grid. That map had a mean IoU of 0.472. Enlarging the scores gave 0.536.

**Fix.** The pixels are compared on the ground, across CRSs too. If the guide's are finer, the command enlarges the scores bilinearly, and keeps their extent if the guide covers less. For finer pins, annotations or a truth, the error names enlarging first. Files of two resolutions were already joined at the finer, which a test now holds.

**Tests.** `tests/maps/test_collars.py`.
