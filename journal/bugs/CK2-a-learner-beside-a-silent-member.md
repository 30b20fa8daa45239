# CK2. A learner that starts beside a silent member holds up all replacement

**Found by** the project's own check. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_turnover.py`.

**How it shows.** Four of five voters fall silent 5 s apart, and a new member of etcd takes 2 s to start. The quorum is lost, although two machines are spare.

**The cause.** A learner is added 3.2 s after a death. etcd asks the other members for their list before it serves, and waits up to 10 s for a silent one. It exits if a member has been removed meanwhile.

**What would mend it,** by reasoning alone. To start the learner afresh after each removal is not enough, since it would again begin to ask just after the next death. A learner that already runs beside five voters would be promoted after the first death, and so leave two of three voters after the fourth.
