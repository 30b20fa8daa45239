# K47. A long list of inputs passed for a hang, and a busy node refused it for good

**How it showed.** With the machine's load near 250, `test_a_description_that_names_millions_of_inputs_fills_no_node` got 422: "the names of the job's input files cannot be read".

**The cause.** There were two. A URL is compared without a look at any storage, so a long list of them gave no sign of life, and after 5 s the node took it for a hang.
It then unpacked the list a second time, while the first thread still held the memory for it. And a lack of that memory was a final refusal, although others' requests come and go.

**The fix.** Every name is a sign of life. A node whose memory for opening files is taken answers 503, so the program asks again.

**The tests.** `every_name_that_is_compared_is_a_sign_of_life` in `crates/raster/src/inputs.rs`, and `crates/raster/tests/busy_node.rs`. The test that showed it is unchanged.

**The cost.** None.
