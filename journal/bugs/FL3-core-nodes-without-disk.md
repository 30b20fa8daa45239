# FL3. Core nodes without disk paused a job that the workers could run

**Who found it.** A tester of large fleets.

**How it showed.** A cluster with a store had three core nodes with 16 MiB of disk, and three large workers. In round 1 the job paused for good, since "1 machine is up with a disk that works".

**The cause.** Shards are dealt by threads, so the core nodes had to spill tiles, and their disks refused that. The leader then took such a node for one that cannot keep copies, though a job in a store keeps none there. The shortage lapsed only once the node had room for all that it had lacked, which was more than its disk.

**The fix.** A node that lacks disk only for spills now asks for half of the shards that it ran. It stays fit for all else, and counts for the quorum. The leader's pool gives it no more than that, in placement and in every later move. If it runs out again it halves again. The lowered share lapses when the disk has room, or after ten minutes.

Merely leaving such a node out would have been shorter. But equal nodes would then drop out one after another, and a machine that is added later would get the whole job and drop out too. With shares, a job that fits no disk comes to rest with the true reason, and goes on when machines are added.

**The tests.** In the simulator's `unequal_nodes`: workers take what the core nodes have no disk for, and a job whose tiles fit no disk comes to rest and goes on with more machines.

**What it cost.** A node that runs out gives up all its shards of the job, with their unsaved work. A job that fits nowhere is tried again every ten minutes.

**What is left.** The dry run still sets the spills against all nodes' memory together, so it does not foresee this. Without a store, a core node whose spills crowd out its copies still counts as a full disk.
