# F64. The output was looked at once for every URL of a mosaic

**How it showed.** In `make test` under load, `test_a_description_that_names_millions_of_inputs_fills_no_node` got no answer within its 60 s. Alone it took 58 s, and 4 s before.

**The cause.** The fix of [F61](F61-F62-F63-mounts-sidecars-and-links.md) asks the file system about the output for each input, to see whether one is a mount of the other. It did so for URLs too, which are in no mount.

**The fix.** It does not ask if either name is a URL. No verdict changes.

**The test.** That one, unchanged.

**The cost.** None.
