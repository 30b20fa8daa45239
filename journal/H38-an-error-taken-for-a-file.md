# H38. A node that cannot read a folder calls the request wrong (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), one node's reads of the shared models gave EIO. It answered right submissions with 400, "this is a file, not a folder".
Promise 40 owes them an answer or 503, and the API has 422 for a model that one node cannot read. A client takes 400 for final.

**The cause.** `Path::is_dir` answers no when it gets an error.

**The test.** `test_a_node_that_gives_errors_for_a_folder_does_not_call_the_request_wrong` in `tests/cluster/test_hangs.py`, which is expected to fail.
