# K20, K21. Two kinds of input expanded beyond what was counted

**How it showed.** An uploaded graph whose header admitted to 8 MB took a node of 256 MiB past its limit (K20). So did a description of under a kilobyte, on a node of 128 MiB (K21).

**The cause.** A graph's piece was checked against its header only once it was decoded, and one byte decodes to an empty table of 24.
The compressed names of a model's files were counted as text, and then all made into paths, to be compared with the output's.

**The fix.** `upload::unpack` counts each list against the admitted memory before it makes the list. What goes beyond that must be reserved from the node's allowance for opening files, or the job is refused.
The names of the inputs are compared one at a time.

**The tests.** `test_budget.py::test_a_piece_of_a_graph_that_decodes_to_many_times_its_size_fills_no_node` and `test_a_description_that_names_millions_of_inputs_fills_no_node`.

**The cost.** A graph whose regions have very many children keeps part of that allowance while its pieces are cached.

**Siblings, by reading.** Uploaded grids and scenes have a fixed size. A mosaic's plan and the chunks of TIFF and Zarr are bounded before they are decompressed, and a compressed `.npz` is refused.
The packed weights of a description have under a megabyte, and so decode to about 25 MB at worst. They [count while their job is open](K28-the-weights-of-an-open-job.md).
