# F105. A certificate in a folder that was made late replaced a later one

**How it showed.** A reviewer of the fix for [F95](F94-F95-more-waits-before-the-claim.md) let a command wait for its input, with a `--certificate` in a folder that did not exist yet. The folder was made, and a later command wrote its certificate there. The earlier replaced that, and both succeeded.

**Cause.** F95's fix covered only OUT and the confidence. A certificate that had no place in the order of writers took a new one at its claim.

**Fix.** It is refused, as OUT is.

**Test.** The one that names this ID in `tests/cluster/test_outputs.py`.

**Cost.** The certificate's folder must exist when the command begins.
