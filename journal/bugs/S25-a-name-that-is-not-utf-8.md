# S25. A job replaced any file whose name is not UTF-8

**How it showed.** A user made a link `a.json` to somebody's `thèse.pdf`, whose name was in Latin-1. His learning job replaced that file with weights.

**Cause.** The check of owners spelt the link's target with a replacement character, and so found the name free. The writer used the true name.

**Fix.** A user's output whose real name is not UTF-8 is refused.

**Test.** `test_no_name_makes_a_file_look_absent` in `tests/cluster/test_owners.py`.

**Cost.** Such a user must leave out `--detach`, or name another output.
