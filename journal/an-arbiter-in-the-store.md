# An arbiter in the store
<!-- The cluster: How does a store stop old disks and recoveries from forking a cluster's history? -->

**The problem.** Two faults had no fix inside the cluster. A majority of voters on old disks looks exactly like a power cut ([A18](bugs/README.md)), and a quorum that is cut off looks exactly like a dead one (A19). Both had tests that failed on real processes. A cluster with `--store` has something outside it that both sides can reach.

**The design.** One object holds the identity and the watermark of the last change. A leader replaces it, on the condition of its ETag, after etcd has committed and before anybody hears of that. It may do so only if its etcd includes what the object says, or if its identity is later. The rule is one pure function, `Attestation::step`, which the simulator and the real driver share. A refusal is treated as a node's higher watermark already was: it halts etcd if the leader's term still lasts, and otherwise only shows that the leader was deposed.

| Question | Options | Choice |
|---|---|---|
| Where | In the etcd client, around each swap; in the protocol | The protocol. The client was my first plan, and is wrong: a leader that has missed an answer learns of its commit from a *read*, and a new leader confirms its predecessor's last commit by *loading* it. Both would have bypassed the store |
| When | Before etcd's commit; at the same time; after it | After. Otherwise a leader that dies in between leaves the store ahead of a sound etcd, which halts a healthy cluster |
| The primitive | Numbered objects that are only created; one object with If-Match | One object. Old numbers must be collected, and a stale leader could then create a collected one again. Ruling that out takes a listing after each write, which doubles the delay. The object is never deleted, so it does not matter that MinIO accepts If-Match for a missing key |
| Which transactions | All; those that change a job or a user | Those that change something. The leader's sign of life, once a second, would cost 86,400 writes a day. An idle leader reads the object every four seconds, so a side that has been left behind also stops answering |
| A recovery beside a quorum that is alive | Refuse it, since the store shows life; go on | Go on. `recover` is the operator's word, and the living side may be the one that no client reaches |

**The cost.** One request for each commit, during which later changes gather for the next. A submission or a saved round is confirmed that much later, about 0.1 s on S3. While the store is out of reach nothing is confirmed, and leaders resign every eight seconds in case another has a better route.

**Two traps.** If the recovered side is lost in its turn, the old side's next identity might rank below the store's. So an operator's recovery succeeds the identity in the store. An *automatic* recovery must not do that, or a side that was left behind would take the cluster back after a power cut; it refuses.

## The commits themselves

The first arbiter only found that commits were lost. [The check of the promises](the-promise-checks.md#two-open-breaches) then showed a recovered side that denied six confirmed jobs and let two revoked tokens in.

| Option | Why not, or why |
|---|---|
| The recovery waits until it has the watermark that the store names | It never ends if the other side is gone for good, which is what `recover` is for. A flag to go on brings the wrong answers back |
| An object for each commit, and then the arbiter | Two requests in a row for every commit, and an object for each to read and to collect |
| The whole state in the arbiter | Megabytes for each commit |
| **A backup in chunks, of which the arbiter holds the last 16 kB itself** | Still one request for a commit. Full chunks are put in the background, and stay inline until then |

A backup is a snapshot and the commits since. Each leader begins one from what it has read of etcd, so it need not know how far its predecessor came, and begins another once the commits outweigh the snapshot by 256 kB. A recovery takes the old identity's backup over *in the write that fences it*, so no commit can slip in between, and keeps it in the arbiter until its own has it all. The leader then imports it as it would the newest mirror, and the survivors' importers find little left to do. No rule of merging was added.

**The other half of the same fault.** The old side went on answering *reads* for up to four seconds, since its signs of life were not attested, and so could deny a job that the new side had confirmed. Reading the arbiter for every answer would add 0.1 s to each status. So an accepted request is a lease of four seconds, renewed every two, and a recovery waits six. This is the one place where an answer relies on clocks, and only on their rates. The price is that a cluster whose store is away gives only unconfirmed statuses.

The simulator's operator used to lower what clients may count on to what the survivors' disks held. With a store it now lowers nothing, in every seed.
