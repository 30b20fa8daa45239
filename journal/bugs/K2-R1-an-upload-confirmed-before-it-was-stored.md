# K2, R1: an upload that was confirmed before it was in the store

**Found by** a tester of stores and workers, and independently by a tester who checked a record of clients' requests.

**How it showed.** `label --upload --detach` returned, three of five nodes were killed at once, and the cluster was recovered. The job stayed paused for want of a blob.

**Cause.** Blobs were copied in the background after the job was confirmed, each only by its first keeper, and only while the job was in the view. If that node could not write to the store, some never got there.

**Fix.** The node that takes a submission holds the leader's answer back until it has listed every blob in the store, and copies what is lacking itself. Other core nodes step in when a copy has stood still for a failure timeout, and all go by the mirror. The first attempt held back the answer for an ended job too. In six seeds of the simulator all copies of its upload had been lost, and its client then waited for ever. Copying before the commit was considered and dropped: the folder is named by the job's id, which changes with the leader until then, so each change would begin the copy again and leave a folder that nobody may delete.

**Test.** `test_a_submission_is_confirmed_only_once_its_upload_is_in_the_store` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** A submission takes as long as the copy, which was not measured. The job is listed and runs meanwhile. After 12 s the answer is a 503 that names the job, and clients ask again for a minute. So the command for a larger upload has to be repeated under its key.
