# K27. Each restart gave a user another sixteenth of the disk for uploads

**How it showed.** A user filled their share, and after each restart of the nodes took another sixteenth of the disk. A restart also keeps uploads for another hour, so a few in a row could leave nothing for others, or for jobs.

**The cause.** [K22](K22-a-second-share-of-uploads.md) made up for the owners that a restart loses. But a node cannot leave a sixteenth open to everybody except a user whom it has forgotten.

**The fix.** A node writes each upload's owner to its segments (`Key::Uploader`), and removes that with the upload. No confirmation waits for it. K22's rule stays, for the owners that a crash loses in that moment.

**The test.** `no_restart_gives_a_user_more_room_for_uploads`, in the simulator.

**The cost.** A new kind of value on disk, of under 100 bytes for each piece of an upload.
