# Learning took scenes in mixed units

A tester of learning and the numbers left this as a lead, and its fixer repeated it. One scene had bytes and another fractions of 1, and `learn` fitted one set of weights to both without a word.

**Cause.** Units were compared only between weights and the image that they label.

**Fix.** Each scene is sampled, and the scenes are sorted by each band's median size. A gap of 25 times is refused if three or more bands all have it, or if fractions of 1 stand against whole numbers. So snow, heights and collars of -9999 pass, and so do units that are closer than that.

**Tests.** `tests/test_unlike_scenes.py`.

**Cost.** One more sample of each scene is read before learning.

**Closer units, later.** Bytes against reflectances or 12 bits differ only 8 to 16 times. They are now refused if three bands are all bytes in one scene, and mostly too large for bytes in another. The old control for snow was just that, twelve times some bytes, so its successor multiplies reflectances.

**Class by class, later.** Reflectances out of 1,000 and out of 10,000 have the values of bare ground and of snow. But other units multiply every class in every band by one factor, and snow does not. Scenes that are next in brightness are now refused if two or more classes all grow by 10, or all by 16, in three or more bands.

**What stays a limit.** Other factors below 25 pass, such as the 4 between 10 bits and 12. So do scenes whose samples share fewer than two classes, and those whose ground differs by over a tenth, as that of two seasons does. A low sun gives the very same bytes, and files seldom state their bits, so no rule can tell. To demand a statement of the units would burden every user with more than one scene. The manual's page of limits says so, and `test_a_scene_that_a_low_sun_makes_four_times_darker_is_not_in_other_units` keeps the sound case working.
