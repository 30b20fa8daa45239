# RC3. The fetch of a series took its place among the writers too late

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** While `fetch -o maps/{date}.tif` waited for a frozen cluster, another command published corrected maps. The fetch then replaced them all, and exited with 0.

**The cause.** The names of the maps are known only once the cluster has answered, so their logs were read then. In Python, the log of the map of change was also read only then.

**The fix.** `Beginning::now`, which the command, `fetch` and Python all call first, reads the log of every name that fits the pattern. A date that had none counts as empty.

**Test.** `test_a_fetch_of_a_series_replaces_only_what_was_there_when_it_began` in `tests/cluster/test_repeated_steps.py`. `test_random_scripts.py` finds it too.

**The cost.** Two listings of the folder, and a reading of each log that fits, even of dates that the job lacks.
