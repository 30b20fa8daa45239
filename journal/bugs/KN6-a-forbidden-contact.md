# KN6. A converged map may have a contact that `never_beside` forbids

**Found by** reading. It is open, and has no test, since we could not make it show.

**Cause.** The rule is a cost, and a job ends when its gap is within the tolerance. Nothing asks where that gap lies.

**What we tried.** Thirty-two random maps of three or four classes, in tiles of 32 and 128, had tolerances from 0.001 to 0.05. Twelve more had two patches of the forbidden classes that met exactly on a seam, in a map with much other energy. Many converged in round 1, and none had a contact.

**What a fix needs.** The tiles and seams would have to count contacts in their partial sums. A job could then wait until each contact's tile has proved that the scores force it.
