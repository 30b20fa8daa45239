# D12. A refused job took its state folder

**Who found it.** A reviewer of the core's design.

**How it showed.** A job was refused with the advice to use smaller tiles. With those, the folder "holds a job with other settings".

**The cause.** `job.json` was written before admission, and was taken for proof of a job.

**The fix.** It is removed after a refusal. And it is replaced whenever the folder has no job, which covers a kill in between.

**The test.** `test_a_refused_job_leaves_the_folder_to_the_next`.

**The cost.** None.
