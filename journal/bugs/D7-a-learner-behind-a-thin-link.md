# D7. A learner that needed over 30 s was killed again and again

**Who found it.** A reviewer of the core's design.

**How it showed.** Behind a link of 3 Mbit/s, a restarted voter never got its vote back.

**The cause.** etcd serves its client port only once it has caught up, and 30 s without a status counted as a hang.

**The fix.** A learner that has read 256 KiB in that time, by `/proc`, gets another 30 s.

**A failed attempt.** The first fix went by the times of the member's files. One of two runs was still killed, after 30 s in which it had written nothing.

**The test.** `a_silent_learner_hangs_only_once_it_receives_nothing`.

**The cost.** A learner that hangs midway is killed after up to 60 s.
