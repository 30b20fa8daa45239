# U209. A warm start in place cannot be repeated under its key

**Found by** a tester of clients and access.

**How it shows.** `learn --warm-start w.json -o w.json --detach --key monday` is repeated once it has published. The repeat is refused as another job. Nothing is lost.

**The cause.** The earlier weights are part of the job's plan, and the job itself has replaced them.

**The fix.** A request repeats its key's job if it has the same data and settings, and starts from that job's own result. Both conditions are needed, or other scenes or other weights would get the old job. The node checks that for a job that owns its output. A command that writes the weights itself checks it too, also for `--state`: it must write them by the earlier job's plan, which the node's answer alone would not have told it.

**Tests.** `test_a_warm_start_can_be_repeated_under_its_key` and `test_only_a_jobs_own_result_stands_in_for_its_warm_start`.

**The cost.** The node opens the model of such a repeat twice. A detached job that an earlier release has taken is not recognised.
