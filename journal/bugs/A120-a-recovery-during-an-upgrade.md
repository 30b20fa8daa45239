# A120. A recovery during an upgrade could fail a job that was done

**How it showed.** A review put back an older etcd just before an upgrade, and then recovered. A job that had finished got a failed twin. By reading, the two could also change places.

**The cause.** The conversion of etcd fails every unfinished job, since no later engine can go on with it. The importer took that for an end which some client had been told, and never changes one. But the conversion knew only that *its* records had no end.

**The fix.** The conversion records the fact: the job is *stranded*. An import gives a stranded job its true end, and a stranded offer makes no twin unless it has more rounds.

**What stays.** A stranded job that has been archived before the newer records arrive keeps its end, and the finished one becomes its twin. That takes a node which the recovery has missed, and loses nothing.

**The test.** `a_job_that_was_done_before_an_upgrade_is_done_and_has_no_twin_whichever_records_come_first`.
