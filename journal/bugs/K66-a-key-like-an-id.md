# K66. A job was not found by a key of 16 hexadecimal digits

**How it showed.** A tester of the clients gave a job such a key. `seamline status KEY` said that there was no such job, and so did the other commands.

**The cause.** A word of that form was taken for an id, and never looked up.

**The fix.** It is an id if a job has that id, and otherwise it is looked up like any key. In Python only `Client.job` does so, and a `Job` whose job is gone never passes to another.
At first `cancel` and `forget` did so too. A tester of the fix showed that a repeated `forget ID` then deleted a job that had that id as its key, and that without a quorum it could report a job as forgotten that was not. That part is undone: to those two, such a word is only an id.

**The test.** Those that name this ID in `tests/cluster/test_commands.py` and `tests/python/test_calls.py`.

**The cost.** `audit` lists the jobs even when it is given an id, and the other commands do so after a refusal or an empty log. A job with such a key is cancelled or forgotten by its id or its name.
