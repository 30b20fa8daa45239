# H109. Watching from a round that was yet to come showed a false pause

**How it showed.** A tester of the core ran `seamline watch JOB --from 50000` on a healthy job in round 7. After 8 s it printed `paused`, since "this node has not caught up yet".

**The cause.** A node that lacks the rounds before `from` takes itself to be behind the reader, and refuses the stream. Every node did so.

**The fix.** Before it refuses, the node asks the leader. If the job runs and has not saved those rounds, the stream tells of its progress.

**Test.** `test_a_stream_from_a_round_that_is_yet_to_come_tells_of_progress` in `tests/cluster/test_commands.py`.

**The cost.** Such a stream asks the leader once a second. A node that really is behind may take a second longer to say so.
