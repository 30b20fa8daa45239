# TC5. `jobs --state` gave an empty list while a confirmed job was unfinished

**Who found it.** A tester of the core.

**How it showed.** Only a node without a leader answered, and it had missed the job. The command exited with 0, and printed nothing.

**The cause.** Each job of an unconfirmed list says so, and a node sends no empty one. But the client filtered the list afterwards, and so removed every such mark.

**The fix.** If a filter leaves nothing, the client asks for a confirmed list. Python uses the same function.

**Test.** `test_a_filter_does_not_turn_an_unconfirmed_list_into_no_jobs`.

**The cost.** A second request whenever a filter leaves nothing.
