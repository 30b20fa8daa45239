# R37. A node with the results of a rival submission could never leave

**How it showed.** In seed 20270105146 a recovery missed the only node that knew a job, and the job was submitted and run again. That node came back, was asked to leave, and never did.

**The cause.** Of two submissions under one key only one is kept. No ledger named what the node had of the other, so nobody took it over, and nobody let it go.

**The fix.** A node that is leaving drops the results of runs that the committed ledger does not name, [unless a displaced job is to have them](R42-R43-the-results-of-rivals.md). On nodes that stay they are kept until the job is forgotten.

**Test.** `a_node_with_the_results_of_a_rival_submission_can_leave`, in the simulator.

**The cost.** None.
