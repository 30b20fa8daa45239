# U8. Publishing stood at 99% for 34 s, and gave no reason

**How it showed.** The promise check's seeds 38921 and 743891. In one a publisher said `resumed` and then showed nothing new. In the other a new publisher took 28 s for an install.

**The cause.** The holder of the lease kept the clock. It began at zero with each attempt, and again at each object that was put in place, which no client sees. Steps of under 5% were never reported, and a successor counted only its own pieces.
The fix before this one, for a needless pause during a long install, had made it worse: it removed the reason, and showed no progress in its place.

**The fix.** The lease records how far clients have seen the job come, and when. The leader gives a reason after 24 s if the holder has none, and a new leader goes on counting. Progress now includes the install and the pieces of earlier holders, and any step is reported within a few seconds.

**Test.** `test_an_install_that_creeps_on_unseen_gives_a_reason`, which the program before it fails.
