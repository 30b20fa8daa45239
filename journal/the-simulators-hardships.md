# The simulator's hardships

Most of the bugs from R1 to R23 had one root. The simulator's faults lasted 20 s at most, were always mended, never hung and never struck a process that ran alone, and its nodes were all alike.

Half of the seeds with a cluster now draw one *hardship* (`crates/sim/src/hardship.rs`): faults that last for minutes, disks that fail or hang meanwhile, harm that outlasts the storm, uploads that vanish, inputs that are removed, or unequal nodes.
One process gets sick disks and unreadable inputs. Set `HARDSHIP=dead-disk`, or the like, to give every seed the same one.

These checks are new or restored, for all seeds:

- A leaving node leaves, if enough machines stay.
- An upload comes to be on all its replicas, and one that is confirmed is on most of them. A copy on a dead or hung disk does not count.
- A forgotten job stays so, and no ending ever changes.
- A client gives up on outputs only at a final refusal.

R1, R2, R8 and R14 can be planted again. An ordinary seed catches R8 within the first hundred. The others are caught by scenarios in `staged/sick_disks.rs`: R1 needs two disks of three to fail together for long, which few seeds have, and a short search of ordinary seeds caught neither it nor R14.

Two hardships were left out as unfair. A link that stays cut blames a node that cannot be reached for keeping its files, and `timing.rs` has dead links already. A corrupted disk of one process loses what only it had.
