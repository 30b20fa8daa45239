# S6. An upload that named one blob many times took any memory

**How it showed.** One check of a graph whose piece was 1,000 times the same blob asked a node for 16 GB.

**The cause.** A piece's blobs were fetched and joined before anything looked at their size.

**The fix.** Every kind of piece is fetched with the most bytes that its description allows, and a graph's tiles are decoded and checked one at a time. A graph that is read before admission reserves its declared size from the allowance for opening files.

**The test.** `test_budget.py::test_an_upload_that_names_one_blob_many_times_fills_no_node`.

**The cost.** An uploaded graph of up to 8,192 variables is refused if it takes more than a twelfth of a node's `--memory`. A piece that lies within its bound can still decode to a multiple of it. That happens in the node's child, which is ended at the limit.
