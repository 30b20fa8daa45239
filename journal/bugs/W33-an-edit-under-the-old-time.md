# W33. An edit under the old size and time gets the old map

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** After a run, 2,000 pixels of the input were edited in place, and the file's time was put back. A repeat under `--state` and an `--update` both exited with 0, and gave the old map. That held for a `.npy`, a GeoTIFF and a Zarr. An edit of every pixel was noticed in the first two, but not in the Zarr.

**The cause.** Between runs, a file is known by its size, its time and a sample of its bytes, and a Zarr's chunk by size and time alone.

**The fix.** As in git's index, a file's change time raises doubt, and its content decides. The change time cannot be put back, but `chmod`, a hard link and a copy move it too, and it differs between the nodes' own copies. So it is no part of a file's version, and no node compares it.

| | Where the change time is kept | What decides |
|---|---|---|
| `--update` | In the description, and from there in the stamps of the map's proof (`raster::read::change_times`) | The hash of its input that each tile has in the proof already |
| `--state` | In `reads.jsonl`, in the folder (`io::blob::reads`) | A hash of each segment of 256 KiB that the job has read, taken as it reads it |

A job without `--state` hashes nothing. One with it takes each segment from the page cache a second time. The log is written before any entry that may rest on it, and synced before that is.
A file whose two times are equal has no entry, so the proofs of 0.5.0 still fit such files. Any other file is read once more by its map's first update.

| Not taken | Why |
|---|---|
| The change time as part of the version | A backup by hard links would end every job, and nodes could not have their own copies |
| To hash all files when a `--state` folder is claimed | A window of a huge file would read all of it, and a large input would come from the disk twice |
| To look at the change times when the map is published | An edit during the job would then be recorded as the map's input |
| To doubt files that have changed since the job began, by the clock | A file server's clock may lag, and a folder that is renamed into place keeps its files' old times |
| A change time for each file in the manifest | Its parts would get other names after a `chmod`, so a lost part could not be made again. Instead, beyond 2,048 files, those in one cell of a mesh share a sum |

**A key, and a running job.** That first fix left two cases. A request with the `--key` of an earlier job found that job, and a file that was edited during a job, before a worker opened it, was read as it was then. Both need a hash from before the edit, which every node can see.

So the node that opens a request hashes its files on disks (`io::blob::contents`), and puts the hashes into the spec with the change times that it saw.

| | When the change time has moved |
|---|---|
| A worker, or a painter of confidences, opens a file | It hashes the file once. If the hash differs, the job's step fails with the file's name (`job::guarded`) |
| A request repeats a key | The hashes of both requests are compared. If either has none, the request is refused, with the commands that fetch the earlier job |

The opening only marks the job whose hash differs, and does not fail. Otherwise a Python process that still held the earlier job could not begin a new one on the edited file. The chunks of a graph had no change times in their description, and have one digest of them now.

| Not taken | Why |
|---|---|
| To hash inputs of any size | One node would read terabytes from a file server before the job could start. The limits are 1 GiB, 2,048 files, and 64 MiB for a window |
| To call it an edit if the inode, the mode, the owner and the links are all unchanged | `chmod -R` moves the change time of files that have that mode already, and would end a long job |
| To hash again, at the end, the tiles whose files are in doubt, and compare with their `input_hash` | It has no limit of size, and is the way to go on. But it would have to be written for labels, marginals, graphs and learning in turn, and inside the commit of an output |

**Beyond those limits** nothing says what a file's bytes were, and such an edit was missed. Now the doubt itself decides (`io::blob::unhashed`): a job ends when one of its files is opened with a change time that has moved since the submission.

| Case | How it is told |
|---|---|
| Up to 2,048 files | The spec has each one's inode and change time, so no clock matters |
| More files, or a node's own copy | The change time is later than the submission, and the modification time is not |
| Whose file it is | The job's names are collected only when a file is in doubt, so another job's files end nothing |
| Under `--state` | The log of reads is compared, so the bytes that were really read decide, and a `chmod` does no harm |

This takes the second option of the table above, and its price: a `chmod -R` can end a long job on a cluster. A file that is open already is spared, since inotify tells. We chose it because a lost job can be run again, and a wrong map cannot be recognised. The third option would spare such jobs, and remains the way to go on.

**What is left.** Beyond the limits, a copy that is older than the job, with the same size, time and sample of bytes, is trusted to be a copy. With over 2,048 files, an edit within a file server's lag of the submission counts as made before it. A repeat that uploads what the first request read in place, or the reverse, is refused after a `chmod`.

**The tests** are in `tests/test_input_versions.py`, `tests/cluster/test_repeated_commands.py` and `job::spec`.
