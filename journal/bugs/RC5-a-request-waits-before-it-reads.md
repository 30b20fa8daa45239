# RC5. A request read its output's logs only after it had waited for the leader

**Who found it.** A tester of requests under faults, by reading the code behind them.

**How it showed.** While `POST /v1/jobs` waited for a frozen leader, a command published a corrected map. The job then replaced it.

**The cause.** Two questions to the leader came before the reading. So did the question to another machine, whether it sees the same folder.

**The fix.** The logs are read first, and both kinds of question come after. A repeat still finds its job if the storage fails or hangs.

**Test.** `test_a_request_that_waits_for_another_node_replaces_no_later_map` in `tests/cluster/test_repeated_steps.py`. A first version froze the leader and waited for the reading, and so passed on 0.6.0 too, once another had been elected.

**The cost.** A repeated request begins a reading that it does not need.
