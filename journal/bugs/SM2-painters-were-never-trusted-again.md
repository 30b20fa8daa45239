# SM2. After an outage, a few nodes painted the rest of the map

**Who found it.** A tester of the main job under faults, on 128 nodes of separate machines.

**How it showed.** The store refused everything for 20 s while a map was being published. The fleet had painted 45 pieces a second before, and painted two afterwards. Publishing took 193 s in place of 27. On one machine, the rest of the map went through the publisher.

**The cause.** Four marks never lapsed while painting went on.

- A painter whose write had waited for 15 s set a flag, and sent all its later blocks to the publisher.
- The dealer never again asked a worker to store that had once failed to.
- The dealer dropped a worker that had complained or fallen silent, and listed the nodes again only when none was at work.
- After one silence a piece may wait for only 3 s. Each miss of that shorter limit renewed it, so a store that needs 4 s would never have been used again.

Besides, the limit of 256 pieces that pass through the publisher counted all pieces under way, and the dealer looked only at the first idle worker. So one node that could not store held back all that could.

**The fix.** The painter's flag is gone. `client::pieces::roster` keeps the two marks that there are, for each node: it sends its blocks, or it gets no pieces. A mark lapses after 2 s, and doubles with each further failure up to two minutes. A dismissal lasts at least as long as the failed piece took. The dealer asks for the nodes every 3 s, which also brings in machines that join during publishing. Only a silence of the full 15 s shortens the limit, and only senders count against the 256.

A dismissed node returns only if some piece has been finished since. Otherwise a piece that kills every painter would go round for ever, and the job would never fail.

**The tests.** `test_painters.py`, in which a worker joins late and is refused at first, and the roster's unit tests.

**What it cost.** A node that may never write tries again now and then, and paints the start of that piece twice. A node whose mount hangs for good holds up a piece at each try. The dealer makes one small request every 3 s.
