# F73. Comparing a mosaic's URLs with the output was taken for a hang

**How it showed.** On a busy machine, `test_a_description_that_names_millions_of_inputs_fills_no_node` failed in one run of three. A good request was refused.

**The cause.** The comparison of inputs and outputs is given up when it has asked no storage for 5 s, since the storage then seems to hang. But no storage is asked about a URL. So a long list of them on a slow processor was given up too.
The names were then unpacked a second time, while the first comparison went on and held the memory for that.

**The fix.** Each name that is compared counts as a sign of life. A look that hangs still gives none.

**The tests.** That one, unchanged, and `comparing_the_urls_of_a_mosaic_shows_signs_of_life` in `raster/src/inputs.rs`.

**The cost.** None.
