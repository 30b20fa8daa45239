# B5. A disk that took writes and failed every read went on counting

**Who found it.** A tester of the nodes' disks.

**How it showed.** None of the uploads on such a disk was copied elsewhere. When two other machines were lost, so was the upload.

**The cause.** The probe of a disk never read, and a write that succeeded called it off. A node read one blob every 16 s, and a failure did not make it look at the rest. A blob that had failed was written to the same disk again, and counted without a read.

**The fix.** The probe reads its file back, and follows any error. A new blob is read before it is confirmed. The first failure of a blob has all other blobs read, oldest doubt first, and likewise for segments. A node declines a blob that has long failed, so that the next node takes it. That last step is what helps if the page cache answers the probe.

**The test.** `an_upload_is_copied_again_if_a_disk_cannot_read_it`, in the simulator.

**The cost.** Each node reads and hashes an uploaded piece once more. A piece that was unreadable for 20 s keeps a spare copy.
