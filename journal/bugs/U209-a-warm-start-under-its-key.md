# U209. A warm start in place cannot be repeated under its key

**Open. Found by** a tester of clients and access.

**How it shows.** `learn --warm-start w.json -o w.json --detach --key monday` is repeated once it has published. The repeat is refused as another job. Nothing is lost.

**The cause.** The earlier weights are part of the job's plan, and the job itself has replaced them.

**No fix has been tried.** A repeated update is recognised in the client, which would not help a request over HTTP. The likeliest fix is in the node: keep a hash of the job as it would be without its warm start, and give the key's job if that hash is equal and the weights are that job's own result. Both conditions are needed, or other scenes or other weights would get the old job.

**Test.** `test_a_warm_start_can_be_repeated_under_its_key` is expected to fail in place.
