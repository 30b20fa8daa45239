# RC8. A repeat looked only at the first date

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** A series was made and corrected, and its first map moved away. A repeat of the first step undid the corrections of the other dates.

**The cause.** The search for the answer ended at the first file that did not show it.

**The fix.** [The log remembers its answers](../a-log-remembers-its-answers.md). Every output is looked at before anything is decided.

**Test.** `test_a_repeat_undoes_no_correction_whichever_date_has_been_moved_away` in `tests/cluster/test_repeated_steps.py`.

**The cost.** None beyond that of RC7.
