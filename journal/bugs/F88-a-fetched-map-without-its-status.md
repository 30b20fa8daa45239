# F88. A fetched map did not say how its job had ended

**How it showed.** A tester of the clients compared the `.tif` that a job wrote with the one that `fetch` wrote afterwards. The second lacked `SEAMLINE_STATUS` and four more items, so a stalled map could not be told from a converged one.

**The cause.** `fetch` quoted the best round's event in the file, and the job itself its `done` event.

**The fix.** The files of a job that is done always quote its `done` event, also when Python saves a fetched result. `fetch` still prints the round's event.

**The test.** Those that name this ID in `tests/cluster/test_commands.py` and `tests/python/test_calls.py`, which compare the files' bytes.

**The cost.** None.
