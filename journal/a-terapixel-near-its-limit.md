# A terapixel near its limit
<!-- Checking and measuring: How near to the network's limit does the main job come, and what stands in the way? -->

[The last run](the-main-job-on-a-thousand-cores.md) took 727 s where the network allows 300, and its machines mostly waited. The goal is 1.6 times the limit, and 0.4 cents a gigapixel.

**What one machine cannot tell.** Its bytes cross no network, its kernel receives nothing, and its nodes are all alike.

1. Eight machines of 8 cores, with eight small ones for the store, are the fewest with three core nodes, more workers, and unequal links. They tell what the kernel's share consists of, and what each change gains when the old and the new program run by turns.
2. Sixteen machines with eight nodes each tell whether faults still cost more than their share, on the rig on which they did.
3. Only 125 machines tell the whole: the store's rate, the leader and the publisher do not grow with the fleet.
