# RC7. A script that makes its map twice lost its corrections when it was run again

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** Three steps with keys label two years, add a third, and correct the series. On the second run the first two wrote their old answers, and the third was refused. No fault was needed.

**The cause.** A repeat looked for its answer in the lineage of the current map, which a fresh run begins anew.

**The fix.** [The log remembers its answers](../a-log-remembers-its-answers.md), and a step that finds its own there writes nothing. A repeated update takes its first plan, so it need not fit the map that is at OUT by then.

**Test.** `tests/cluster/test_random_scripts.py` draws such scripts, and fails on 0.6.0.

**The cost.** A record of the log grows by up to 2.3 KB. A keyed job reads each output's log once more, and one more record for every 32 versions. The first commit to a log of an earlier release reads one record for each version, in turn. A second `fetch` over an updated map needs `--overwrite`.
