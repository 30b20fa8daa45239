# F28. A late writer with the latest answer let an older one back in

**How it showed.** Three commands wrote one `.npy`, and the first and the last had the same answer. They ended in the order 3, 1, 2, all with exit code 0, and OUT held the answer of the second.

**Cause.** Writers of a plain file are ordered by their files' births ([F12](F12-a-command-that-froze-early.md)). The first command was allowed to publish, since its bytes were the same, and so OUT seemed older than the second.

**Fix.** A writer that finds its own bytes in a later writer's file succeeds, and leaves that file in place.

**Test.** `test_a_command_with_the_latest_answer_lets_no_older_one_back_in` in `tests/cluster/test_outputs.py`.

**Cost.** None.
