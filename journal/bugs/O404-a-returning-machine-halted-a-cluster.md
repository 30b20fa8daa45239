# O404: one machine from an abandoned recovery halted a working cluster

**Found by** a tester of the operator's tools.

**How it showed.** A cluster was recovered on two machines, which failed again, and then on the other three. When one of the two returned, all took its identity, and waited for the other for good.

**Cause.** A node takes the greatest identity that it meets, whether or not its etcd can start.

**Fix.** A voter remembers that it has left a working etcd for one of another branch. If most of its fellow voters are there, and half of the new ones are stopped or refuse connections, it recovers the cluster as an operator would. The operator has given up those machines already, by recovering without them.

**An option that lost.** Not to take the greater identity until it has a leader would leave the returning machine out for good, with all that it holds.

**What it leaves.** The pause stays if the other side's voters are silent in such numbers that they might have a quorum, or if the nodes restart before they have recovered. It names the machines and the command.

**Test.** `test_one_machine_from_an_abandoned_recovery_halts_no_cluster`.

**Cost.** A pause of about 15 s. Without a store the tokens are [suspended](X461-a-missed-recovery-lifts-a-suspension.md).

**Partly open.** [X463](X463-a-returning-machine-halts-a-restart.md) says why the pause stays after a restart.
