# H6. A stream was silent for longer than a second

**How it showed.** Without a leader, the first line of a stream came after 2 s, and that of a job which the node had not heard of after up to 12 s. A line is promised every second.

**The cause.** The waits for the users, for the job's status and for news added up, and nothing was sent meanwhile.

**The fix.** One timer runs from the moment when the request arrives, whatever the stream waits for. After 0.75 s without a line it sends a `waiting` event. The wait for the users, which must come first, is 0.75 s too.
An error that can then no longer have its HTTP status is sent as a `broken` event. An idle stream tells its progress twice a second.

**Tests.** `test_a_stream_has_a_line_every_second_while_the_leader_is_frozen` in `tests/cluster/test_waiting.py`, for a running job and an unknown one.

**The cost.** The HTTP API has two new events, which the program and the Python package never show.
