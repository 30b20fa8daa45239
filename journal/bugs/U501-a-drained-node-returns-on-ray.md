# U501. On Ray a drained node is back in seconds, so retiring its machine loses uploads

**Found by** a tester of clients.

**Kind.** Loss, in plain use.

**Promises.** 57 and 361 (a drained node hands over and exits; "keep its disk unless `drain` exits with 0"), and through them 13 and 27.

**How it shows.** `seamline drain NODE` on a cluster of `seamline.ray.start` exits with 0, and says that the node "has handed everything over, and has stopped". Within three seconds it is up again, and takes copies. Nothing says so.

Of six machines, three were drained, each with exit 0. Sixty arrays were then submitted and ended as `done`. Then the three drained machines were switched off and their disks deleted. Four of the sixty uploads were gone: `fetch(confidence=...)` fails with "no node that is up has blob ...". The forty jobs from before the drain were whole. In a second run 6 of 95 jobs lost their upload, and one of those its result too. With each machine switched off right after its `drain`, none did. It takes as many retired machines as there are replicas.

**The cause.** `Keeper.keep` in `python/seamline/ray.py` starts its node again after any exit. The systemd unit tells a retirement from a death, and the keeper does not.

**Fix.** A keeper leaves a node down that has exited with 0. A file in its folder names the call of `start` and Ray's id of the machine, so a keeper that Ray restarts knows of it. A new `start` after `stop`, or a machine that joins Ray anew, brings the node back. `nodes()` leaves it out, so `start` does not wait for it.

**Test.** `test_a_drained_node_stays_out_until_the_next_start`.

**Cost.** A node that hands over on `SIGTERM` stays out too.
