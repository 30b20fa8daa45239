# N56. A call with arrays could not be repeated under its key or its state folder

**How it showed.** A tester of the clients made the same call twice, with `key=` or `state=`. With an array, a `Grid`, a `Graph` or a legend as a dict, the second was refused as another job.

**The cause.** A job's description names its inputs. An array had a random name, and the others were written to a random folder, with new times.

**The fix.** With `key=` or `state=`, an array is named by a digest of all its values. The temporary folder is named after the key or the state folder, and each file's time is a digest of its bytes. The folder is locked for the call, and emptied first. If it cannot be had, a random one serves, so the worst case is still a refusal.

**The test.** `test_a_call_with_arrays_can_be_repeated_under_its_key_or_state` in `tests/python/test_calls.py`, which also changes a single value.

**The cost.** Such a call reads its arrays once more. It waits for up to a minute if another call with the same key is under way on the machine, and is refused if that one lasts longer.

**W46.** A lazy array, a `Grid` and a `Graph` are written to files, and a state folder knows a file by its path, so a repeat needed the same `TMPDIR`. Those files now lie in the state folder itself for the length of the call. The test is `test_a_call_can_be_repeated_under_its_state_with_another_tmpdir`.
