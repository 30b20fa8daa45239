# FL1. One worker that could not read the store blocked every fetch

**Who found it.** A tester of large fleets.

**How it showed.** A job had ended and was archived. One worker's keys expired. `seamline fetch` then failed after a minute, from every node, although the store had everything.

**The cause.** Each shard is read from the store by one node for all others, with two more to fall back on. That node answers "coming" while its reading is young, which keeps its turn. A reading that failed was dropped in silence. So the next one was young again, and the other two nodes were never asked.

**The fix.** A failed reading refuses those who wait for it, and a refusal cancels the promise. A node whose last read has failed promises nothing.

That first fix was not enough. With two sick workers, all three sources could be sick: the asker itself is one of them. The test had passed that case only by the luck of which hosts its clients drew. So a node that has long been unable to use the store now asks a core node first.

**The test.** The simulator's `outages::a_result_is_fetched_although_workers_cannot_read_the_store`.

**What it cost.** One more small message for each failed reading. If all workers lose the store, the core nodes do all the reading.

**What is left.** The leader may still order a sick worker to fold a log, and waits 8 s before it asks another.
