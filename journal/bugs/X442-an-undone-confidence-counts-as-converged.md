# X442. An undone confidence costs the last converged map its own

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** A kept version is lost after one failed write (outputs.md: the last converged result is kept; promise 253). Four runs write a map and a confidence. The first converges, the second is cut short, the third converges but cannot commit its map, and the fourth is cut short. The first map is set aside, but its confidence is deleted. Without the third run both stay.

**Cause.** It is older than today's undo, which has kept it. `State::completed` takes the orphan, which is a spare once it has been undone, for `last_converged`. It should pass over a version whose successor `undoes` it.

**Fix.** It does so now, at no cost. The test is `test_the_last_converged_map_keeps_its_confidence`.
