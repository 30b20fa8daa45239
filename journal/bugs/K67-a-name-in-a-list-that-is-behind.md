# K67. A name could mean an earlier job while there was no leader

**How it showed.** A tester of the clients saw it by reading, and a test reproduced it. A node was cut off before a second job named `nightly` was submitted. With only that node in reach, `seamline watch nightly` reported the first job as done, and exited with 0.

**The cause.** After 12 seconds without a leader the client accepts an unconfirmed list of jobs, and it looked names up in that too. If the leader then came back, `fetch`, `cancel` or `forget` would act on the wrong job.

**The fix.** Names, keys, the starts of ids and the filters of `forget` are looked up only in a confirmed list. `status` and `log` still use an unconfirmed one, since they change nothing, and that status then says that it is unconfirmed.

**The test.** The one that names this ID in `tests/cluster/test_authority.py`.

**The cost.** While there is no leader, `watch` and Python's `Client.job` need a whole id, which `seamline jobs` still shows. With a name they give up after a minute.
