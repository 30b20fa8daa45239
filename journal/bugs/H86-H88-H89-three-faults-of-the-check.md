# H86, H88, H89. Three faults of the check

These were bugs in [the check of the promises](../the-promise-checks.md), and not in the engine. No limit or assertion has changed.

**H86.** With seed 169769, two streams were silent for 1.6 and 1.7 s by the recorder's clock. By the kernel's stamps, no line of theirs took more than 0.61 s.
Both were asked for during a power cut. The tap saw the kernel's refusals, which the router then dropped, and took the first for the end of the connection. So the check fell back on the recorder's clock.
Now only what follows the node's acceptance can end a connection, and such streams are held to 1.0 s like all others. That timed 15 more streams in six records, and none was late.
The test is `test_a_stream_that_was_asked_for_during_a_power_cut_is_timed_by_the_tap`.

**H88.** With seed 169768, two jobs had "not ended after the faults". Both had been `done` for minutes, and the final audit got that status and fetched their results.
But the audit also reads every job's stream to its end, and its 120 s ran out while these two were still delivering their rounds.
The six recorders shared one session, and Linux shares the cores among sessions, so together they got about one core of the busy machine. Each run now has a session of its own. The audit still has 120 s, and this has no test.

**H89.** With seed 169768, `cluster recover` rightly changed nothing on the side that `recovery_beside_a_quorum` had cut off, since that side had three of the five voters. So the fault had not struck, as the check itself reported.
The fault counts on the first five machines of its line-up being the voters, but some line-ups ignored who votes. Now the voters always come first for it, and for `troubled_merge`.
The test is `test_the_side_that_is_recovered_apart_never_has_the_quorum`.

## A second opinion

Somebody who wrote none of these changes read them and ran their tests. The check is as strict as before.

- **H86.** Streams move from the recorder's clock, which has slack, to the tap's 1.0 s, and none the other way. Both excuse the same spells of a node's absence. The test shows that such a stream is caught if its first or its second line is late.
- **H88.** No limit, workload or assertion has changed, and the nodes get no more of the machine. A job that has not ended is still a breach. The run with that seed was not repeated for this opinion, so the cause rests on its record.
- **H89.** The timetable and its draws are the same. The line-ups that are gone are those in which the first five were not the voters, as the fault demands. A leader that is no voter can still be on either side.
