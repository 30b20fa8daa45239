# X485. A scene of a lake is taken for bytes

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. All scenes are uint16 reflectances out of 10,000, in three infrared bands. One is all water, at about 120, 60 and 40. `learn` says that they are "in different units". The earlier program learns from them, and `--trust-input` gets round it. With the visible bands too, they passed.

**Cause.** The later fix of L224 caused it. `is_narrower_than` in `units.rs` takes any whole values up to 255 for bytes, though both files have 16 bits.

**Open.** No fix has been tried. We kept the refusal, since it ends a wrong answer. The test is `tests/python/test_dark_scenes.py`.
