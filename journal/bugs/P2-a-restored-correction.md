# A restored correction was deleted

**Who found it.** A tester of publishing.

**How it showed.** A map that had been corrected by hand, and brought back by `--restore`, was deleted two runs later.

**The cause.** The restore committed its copy with fresh stamps, so the log took those bytes for ours. The same held for a restored `.aux.xml`, and `--update` would have trusted the old proof for the corrected labels.

**The fix.** A version now records whether it, or its sidecar, is a copy of something that is not as we wrote it. Such a version never expires. The log has format 2 for that. It needed a new number anyway: the placing of chunks had added a kind of record under format 1. A record of format 1 cannot say what was restored, so its versions count as foreign if that log has ever set anything aside.

**Tests.** `test_an_edit_that_was_restored_is_set_aside_again`, `test_a_restored_edit_is_not_updated_as_if_it_were_the_solvers_map` and `test_a_log_that_does_not_say_what_was_restored_loses_no_edit`.

**The cost.** Earlier releases cannot read the log once this one has written to it. Such an old log keeps up to three more versions for good.
