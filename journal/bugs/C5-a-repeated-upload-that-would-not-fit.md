# C5: a repeated upload was refused for its size

**Found by** a tester who recorded clients under faults.

**How it showed.** After one of four nodes had died, the same command with `--upload` and the same key exited with 3, though its job was done.

**Cause.** The client asks for a dry run before it sends anything, and a dry run does not look for the key. A piece or a manifest that found no room ended a repeat in the same way.

**Fix.** After any such refusal the client asks whether its key has a job. If so, it only hashes the pieces that it has not sent, and submits their names. The nodes then compare the request with the job as usual, so another model under that key is still refused. To skip the dry run would not have been enough, since the pieces would have gone to full disks.

**Test.** `test_an_upload_finds_its_job_although_a_new_one_would_not_fit`.

**Cost.** A refusal for room takes one more request, for the list of jobs. `--dry-run` still tells what a new job would need.
