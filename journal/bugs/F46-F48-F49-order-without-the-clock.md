# F46, F48, F49. The order of plain files, without the clock

These came from attacking [F30](F30-a-detached-job-and-a-running-command.md) and [F32 to F34](F32-F33-F34-the-order-of-plain-files.md).

**F46. The time of modification had two meanings.** A job's `.npy` carried the time of its submission. So `make`, or a backup that goes by time, took a new result for one that it had seen already.
And a file that was copied to OUT with `cp -p` during a command seemed to be an earlier writer's, and was replaced.
A writer's beginning now goes into the extended attribute `user.seamline.began`. The time of modification is used only where the file system has no such attributes.

**F48. A step of the clock that no writer noticed** swapped two writers, and the earlier replaced the later's result. That was a step of under a second, or one back and then forward.
The same held where each machine dates files by its own clock. The folder now notes the last beginning in that attribute, and each writer begins after it, whatever the clock says.

**F49. Without attributes,** as on NFS before 4.2, or in a sticky folder of somebody else's, the clock still decided.
A writer now also locks the byte of the folder whose number is its beginning, and begins after all who hold such a lock. That leaves nothing behind, and orders all commands on one Linux machine.

**F49 is open** between machines, since NFS keeps the locks of a folder to one client, and for a job, which holds nothing while it runs.
A writer that finds a new file with an earlier time cannot tell an earlier writer from a later one whose clock was behind, unless one of them has left a mark in the storage.

| Option | Why not |
|---|---|
| A named marker, as rasters have | A killed writer of a plain file is promised to leave nothing behind |
| A file in the folder that notes the last beginning | It would stay for ever in each folder that anybody has written to |
| Give way to any file that has come meanwhile | That is F34 again: on NFS the later of two commands would fail, and the older result stay, with no fault at all |
| A lock on OUT itself, which NFS does share between machines | There may be no such file yet, each result is another file, and a job holds no lock |
| The folder's own time of modification | Only its owner may set it, and every new file sets it back to the clock |

No fix is left to try that keeps the other promises.

**Tests.** Those that name these IDs in `crates/io/src/output/staged.rs`.

**Cost.** The folder of a plain output gets an extended attribute, and so does a job's file. Without attributes, a file's time of modification is always when its writer began. The lock takes the only `unsafe` call in `crates/io`.
