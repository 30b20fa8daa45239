# K42. Each request that waited for a picture held its job's description

**How it showed.** A viewer asked for 400 sketches of a job whose description had 550 KB, and a node of 256 MiB held 505. With windows of labels it held 284. Learned weights make a description that large.

**The cause.** A request decoded the description first, and then waited for one of the four turns at decoding. Up to 512 of one user's requests could wait like that. The request for a map's classes held one copy while it asked the leader for another.

**The fix.** A request takes its turn first, and looks the job up afterwards. The request for a map's classes asks the leader once.

**The test.** `test_budget.py::test_requests_that_wait_for_pictures_of_a_job_with_a_large_description_fill_no_node`.

**The cost.** A turn now includes one question to the leader, and a request for a job that does not exist waits for its turn too.
