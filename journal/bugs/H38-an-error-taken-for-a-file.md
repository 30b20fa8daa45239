# H38. A folder that gave errors was taken for a file, or left out

**How it showed.** In [the check of the promises](../the-promise-checks.md), one node's reads of the shared models gave EIO. It answered right submissions with 400, "this is a file, not a folder".
Promise 40 owes them an answer or 503, and the API has 422 for a model that one node cannot read. A client takes 400 for final.

**The cause.** `Path::is_dir` and `Path::exists` answer no when they get an error. That also gave wrong answers: such a folder was silently left out of a pattern such as `*/*.tif`, and out of a set of scenes or graphs.

**The fix.** Wherever an input's files are looked for, only an error about the path itself means that nothing is there (`access::look`). Any other makes the input unreadable on that machine, which is 422.

**The tests.** `test_a_folder_that_gives_errors_is_not_left_out_of_an_input` and `test_a_node_that_gives_errors_for_a_folder_does_not_call_the_request_wrong` in `tests/cluster/test_hangs.py`. **The cost** is none.
