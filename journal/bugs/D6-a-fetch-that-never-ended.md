# D6. A fetch from a damaged state folder never ended

**Who found it.** A reviewer of the core's design.

**How it showed.** `fetch --state` waited for ever if the folder had lost a shard.

**The cause.** The driver asked again for as long as the shard could be remade, though a fetch opens no model.

**The fix.** The driver itself now knows that it withholds the opening, and refuses with the advice to repeat the job's command.

**The test.** `test_a_fetch_says_that_the_folder_has_lost_a_shard_and_the_command_makes_it_again`.

**The cost.** None. The refusal takes 12 s.
