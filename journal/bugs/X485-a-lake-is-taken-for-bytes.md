# X485. A scene of a lake is taken for bytes

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. All scenes are uint16 reflectances out of 10,000, in three infrared bands. One is all water, at about 120, 60 and 40. `learn` says that they are "in different units". The earlier program learns from them, and `--trust-input` gets round it. With the visible bands too, they passed.

**Cause.** The later fix of L224 caused it. `is_narrower_than` in `units.rs` takes any whole values up to 255 for bytes, though both files have 16 bits.

**Fix.** The sample now reads the annotations too. A dark scene passes if each of its classes is about as dark in some brighter scene. Each scene below a gap must pass by itself, so a lake does not vouch for a scene of bytes. The test is `tests/python/test_dark_scenes.py`.

**Rightly refused.** If the sample meets no annotated water in a brighter scene, the lake has two meanings: its values would also do for bytes of red soil. The same holds if it misses the lake's own annotations.

**Not chosen.** The type of the file says nothing, since bytes are often saved in a wider one. To undo `is_narrower_than` would bring L224 back.

**Cost.** Up to 64 windows of each scene's annotations are read before learning.
