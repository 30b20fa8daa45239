# M502. `--state` replaces a `job.json` that is not Seamline's

**Found by** a tester of state folders. **Kind:** loss of a user's file, without a fault.

**Promise.** None names this file. The nearest is 363: a data folder that holds somebody else's files is refused. A state folder with a stranger's `files` is refused in that way.

**Steps.** Keep a `job.json` of your own in a run's folder, and give that folder as `--state`. The command exits with 0 and says nothing of it. The file now holds the job's spec, and no copy is kept.

**Cause.** `claim_state` (`crates/node/src/client/state.rs`) takes any other `job.json` in a folder without a job for that of a job that was never admitted, and replaces it. `OWN_NAMES` in `crates/node/src/disk.rs` lacks that name, so `check_format` lets the folder pass.

**The fix.** Every name that a process replaces or deletes in its folder is now in `OWN_NAMES`, so a folder without Seamline's marker that has one is refused. A folder can have the marker and no job, after a refusal. There a `job.json` is replaced only if it is a spec.

**The tests** are in `tests/test_others_files_in_a_state.py`. One takes its names from a real state folder, so it covers those that are added later. `test_a_refused_job_leaves_the_folder_to_the_next` stood for a leftover spec by `{}`, which no command can leave, and now uses a real one.
