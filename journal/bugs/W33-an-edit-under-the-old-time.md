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

**What it does not cover.** A request with the `--key` of an earlier job finds that job, since a cluster keeps no hashes of a shared input. A file that is edited in this way *during* a job, before the job opens it, is read as it is then. In both cases the map's proof has the earlier change time, so the next update reads that file.

**The tests** are `test_an_edit_is_noticed_though_the_time_of_its_file_is_put_back` and `test_a_chmod_a_hard_link_or_a_copy_with_the_same_bytes_is_no_change`.
