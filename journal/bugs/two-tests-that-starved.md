# Two tests of clusters starved beside other work

**Found by** a whole run of the tests, at a load of 400 to 700 on 32 cores, while other programs took half of those with a raised priority.

**How it showed.** The 33 nodes of `test_a_crowd_shares_one_session_so_that_its_solvers_give_way` did not start in two minutes, and neither did those of an earlier build. The cluster of `test_a_job_that_the_cut_off_quorum_has_finished_stays_done_under_its_id` lost its quorum with no fault.

**The cause.** Linux shares the cores evenly between sessions. A crowd has one session, and so has the relay that carries five nodes' traffic. That is shown for the first test, and only likely for the second.

**No fix was kept.** A fixture raised the weight of the tests' session (f96c7182). But that changes the conditions of fault tests, and takes cores from all the nodes beside them. Workers that share a session could also restore each other's raised weight. Both tests are as they were.
