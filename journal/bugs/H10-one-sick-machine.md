# H10. One machine that killed its processes failed a good job

**How it showed.** On one node of five, every process that read the input was killed, as happens when a neighbour has taken the machine's memory. The job failed as bad input. Before [J2's fix](J2-poison-in-every-tile.md) that node died, and the job went on.

**The cause.** One node's verdict was final, though it cannot tell its own machine's fault from the input's.

**The fix.** A node reports such deaths as `InputError::Deadly`, and gets no more of that job's work. The job fails only if a second machine reports the same, or if it cannot run without the first. A piece of a confidence goes to the other nodes likewise.

[H28](H28-two-sick-machines.md) has since made that three machines.

**The tests.** `test_poison.py`: one machine that kills its processes fails no job, as a worker or as the leader, and no confidence.

**The cost.** A poison tile kills children on two machines before its job fails, and a poison confidence on all. A node's report has a new kind of error.
