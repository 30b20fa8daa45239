# V9: An update that had published could not be repeated

**Who found it.** A tester of updates and vector files.

**How it showed.** The same command under its `--key` or `--state` was refused as another job, and `fetch` said that it had been overtaken.

**The cause.** The repeat was planned from the map at OUT, which was by then its own result.

**The fix.** Each commit records which update has made it. If the inputs are those of the map, and the job of that key or folder has made all the files that are there, its reports are given again and nothing is written. To plan from the kept parent would have needed a second way to read every format.

**Tests.** `test_an_update_that_has_ended_can_be_repeated` and `test_an_update_is_repeated_only_while_its_own_files_are_in_place`.

**The cost.** Such a repeat lists the cluster's jobs. An update that an earlier release has published is still refused.
