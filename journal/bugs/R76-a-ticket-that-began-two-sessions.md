# R76. A node began two sessions with one ticket, and the leader never read its second report

It was found by tracing the case of [R65](R65-a-segment-that-returns-as-its-node-leaves.md)'s test that the first attempt at a fix had left failing.

**How it showed.** A leaving node read a segment with the only copy of a job's later rounds. It said that it had handed everything over, and the leader never heard of those rounds.

**The cause.** Over a slow link the node had asked twice for a session, and the leader had answered both requests with the same ticket. The segment returned between the two answers, so the node ended its session in order to report everything anew.
The second answer then began a session with the old ticket, and its first report had the number 1 again. The leader took that for a repetition, and acknowledged it unread. A session that ended for any other reason could go the same way.

**The fix.** A node remembers the tickets of its last 64 sessions, and uses none twice. It answers such an offer with `Expired`, so that the leader draws a new ticket even if the old session's first report was lost.

**The tests.** `a_ticket_begins_only_one_session`, in `control/follower.rs`, and one case of R65's test.

**The cost.** In that rare case a node joins a heartbeat later. `Expired` now also goes from a node to the leader, and no format changes.
