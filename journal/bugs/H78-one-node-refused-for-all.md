# H78. One node's failing input kept uploads from replacing their maps

**How it showed.** In [the check of the promises](../the-promise-checks.md), one or two nodes got EIO from the shared models. `label --upload --detach` to an existing output then exited with 2, 109 times: the output "may be part of the model".

**The cause.** [H61's fix](H61-a-link-that-gave-errors.md) refuses to replace a file while the input's names cannot be resolved. A node gave that refusal as final, and the program asks every node before it submits, so one sick node refused for all.

**The fix.** A node that cannot tell answers 503, so the program turns to another. A job is still only taken by a node that has seen that its output is apart from its input.

**The test.** `test_one_node_whose_input_gives_errors_does_not_keep_an_upload_from_replacing_a_map` in `tests/cluster/test_hangs.py`.

**The cost.** If no node can resolve the names, the program treats the cluster as unavailable, says why after 5 s, and keeps asking until the storage answers or the user interrupts it. A dry run gives up after a minute.
