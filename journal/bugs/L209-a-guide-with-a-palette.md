# A guide with a palette was read as its indices

A tester of learning and the numbers saved a photograph with 256 colours, and gave it as the guide. The map's accuracy was 0.871, against 0.9998 with the same colours in three bands.

**Cause.** The readers leave a palette's indices as they are, which is right for pins, and nothing looked for one in an image.

**Fix.** A guide, features or a network's image is refused if its palette jumps at ten places or more. Greys, colour ramps and maps that name their classes pass, since their numbers mean something.

**Not chosen.** To expand the palette would change the bands of a map that serves as features, and each file of a mosaic may have its own.

**Tests.** `tests/maps/test_palettes.py`.

**Cost.** A map of ten or more unnamed classes needs `--trust-input` to be a guide.
