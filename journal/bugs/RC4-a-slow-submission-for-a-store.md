# RC4. A slow detached submission replaced a later map in a store

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** While `label --detach -o s3://...` waited for a frozen cluster, another command published a corrected map. The job then replaced it.

**The cause.** The client read the logs itself only on a disk. For a store it took what a node read, whenever one first answered.

**The fix.** The client reads a store too, if its environment has keys. It does not search for any, since only the nodes need them. Without a reading of its own, it asks again after an answer that took a second, for the position before the claims that are dated after its beginning. Claims now carry a time for that.

**Test.** `test_a_slow_submission_replaces_no_later_map_in_a_store` in `tests/cluster/test_repeated_steps.py`.

**The cost.** One reading of the log, for a second at most. That fallback is the only use of clocks in publishing. If the client's is behind, its job may be refused as overtaken. If it is ahead, or the nodes answer within a second, a writer that began within that time can still be replaced.
