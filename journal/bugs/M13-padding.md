# M13. Padding that is ignored was refused

**How it showed.** NaN beyond a variable's labels gave exit code 2, and a large number there made the unit coarser.

**The cause.** Whole columns were checked and measured.

**The fix.** Only the entries in use are, of scores and of dense tables alike.

**The tests.** `test_graph_truth.py`: columns beyond a variable's labels.

**The cost.** The submitter holds 8 bytes a variable, where it held 4.
