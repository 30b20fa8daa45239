# A35. A node that left dropped results whose ledger it could not read

**How it showed.** By reading [R43's fix](R42-R43-the-results-of-rivals.md). A node that a recovery has missed returns with the only results of a job, whose key has since gone to other work. The segment with that job's ledger cannot be read.
Asked to leave, the node took the results for those of a rival that had lost, and deleted them. The ledger could come back later, but they could not.

**The fix.** Such results stay while a segment cannot be read. The node still leaves, and its disk is kept, as it is for any copy that was not handed over.

**Test.** `a_node_that_leaves_keeps_the_results_of_a_rival_whose_ledger_it_cannot_read`.

**The cost.** None.
