# C5: a repeated upload is refused for its size

**Open. Found by** a tester who recorded clients under faults.

After one of four nodes had died, the same command with `--upload` and the same key exited with 3, though its job was done. `Order::submit` asks for a dry run before it sends anything, and a dry run does not look for the key.

No fix has been tried. To skip the dry run is not enough, since the pieces would be sent to full disks. If the key has a job, the client should only hash them.

`test_an_upload_finds_its_job_although_a_new_one_would_not_fit` is expected to fail.
