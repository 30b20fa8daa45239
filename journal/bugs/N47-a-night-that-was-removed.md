# N47. Every night failed once the last published one had been removed

**How it showed.** The guide says to remove old nights. If that took the one that `current` leads to, `examples/nightly.py` learned, and then ended with a traceback. So it did every night, even with `--afresh`.

**The cause.** The script asked whether the link was there, and not whether it led anywhere.

**The fix.** A link that leads nowhere counts as none, so the night is a first one.

**The test.** `test_nightly.py::test_a_night_gets_past_a_link_to_a_night_that_was_removed`.

**The cost.** None.
