# TL6. A `.png` has the classes' indices, if one code is above 254

**Found by** a tester of the clients.

- **Kind:** wrong answer, small.
- **Promise:** 288 (a legend's codes are those of maps).
- **Steps:** a legend has the values 1, 2 and 300. `label ... -o map.png`, and then `areas map.png --legend legend.json`.
- **Expected:** the codes, as the `.png` has with 1, 2 and 30, or a refusal. **Came:** exit code 0 twice. The picture holds 0, 1 and 2, so forest is counted as water, crop as forest, and water as an unnamed 0.
- **How often:** every time (3 runs, on two legends).
- **Cause:** it is meant. A palette has 256 entries, so `LabelFile::create` in `crates/io/src/output/labels.rs` paints a wide map's indices. Neither the file nor the manual says so, and other commands read it as a map.

**Fix.** Such a picture is written in RGBA, with the same colours. It has four bands, so no command takes it for codes. A grey picture of 16 bits would hold the codes, but it would be nearly black, and a `.png` is for a look. A refusal would end scripts that only look.

**Test.** `test_a_png_has_the_codes_of_its_legend_or_cannot_be_taken_for_a_map`. It replaces the tester's, which allowed only the codes or a refusal of the job.
