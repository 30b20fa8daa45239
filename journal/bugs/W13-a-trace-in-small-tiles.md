# W13. Seams leave a trace in small tiles at a tight tolerance

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** On 24 mosaics in tiles of 64 at a tolerance of 0.0001, 275 pixels beside the seams differ from a nearly exact labeling, against 204 on the same lines without seams. Elsewhere it is 1,246 against 2,234. At the default tolerance the seams have 895 against 969.

**The cause.** Not examined further. It is what the fix of [J1](J1-a-trace-along-the-seams.md) left.

**Open.** No further fix was tried.

**The test,** which is expected to fail: `test_seams_leave_no_trace_in_small_tiles_at_a_tight_tolerance`, which allows a fifth more.
