# K301: the simulator took a slow remaking for a hang

**Found by** the simulator, with the seed 32420023257.

**How it showed.** The store had lost an object of a finished job, and a client that asked for an earlier round seemed to wait for ever.

**Cause.** The check was wrong. The job was being made again from round 0, over links that lose a tenth of their packets, at about 2.4 s a round. It had reached round 57 of 62 when the simulator gave up. That counted only new rounds as progress, though `fetch` waits for as long as a remaking gets further.

**A wrong guess.** We had suspected [the pin of the earlier round](an-earlier-round-held-up-a-lost-result.md), which was another bug.

**Fix.** A rewound run that gets further than any before it counts as progress too. One that stands still, or keeps starting again, does not.

**Test.** `an_earlier_round_can_be_fetched_after_the_store_has_lost_an_object`.

**Cost.** None.
