# Attacking what is saved
<!-- Many bugs at once -->

Somebody who did not write the fixes read [every place that deletes](what-may-be-deleted.md) in a node's `files` folder, and ran the original tests on the merged code.

**What broke.** [R25](bugs/R25-files-that-a-recovery-could-not-read.md), [R26 and R27](bugs/R26-R27-appends-and-handovers.md), and [R28](bugs/R28-a-file-without-a-size.md). All are fixed.

**What held.** 33 of the 34 original cases pass. R14's is refused at 20 MiB. That is right: its job peaks at 42 MiB, or 48 with a GeoTIFF, so the 58 that admit it are a fifth more than it can need.

**Suspected, and since shown and fixed.** [A surplus result that was the last](bugs/R32-a-surplus-copy-was-the-last.md), [a volume that is away when its node leaves](bugs/R33-a-volume-that-is-away.md), and [a repeat after 4,096 refusals](bugs/R34-more-refusals-than-are-remembered.md).

**The fixes above were attacked in turn.** R25's had [a hole](bugs/R35-two-sets-of-users-of-one-length.md). None was found in those of R26, R27 and R30, by reading.

**The simulator.** Of 1,500 seeds from 7310000000, one failed. In 7310000077 eight disks of ten are wiped, and a client is told that outputs are lost. The check finds them all on one disk, but two of those results had been removed as surplus a minute before, and only their bytes were left in a segment.
So the check is wrong there: it cannot tell a removed value from a held one. [R29](bugs/R29-the-bytes-of-a-surplus-result.md) replaces it.

Of 1,500 seeds from 7320000000, with these fixes, 7320000491 and 7320001212 fail, as they do without them. Both have `LongLinks` and states of 300 kB, and a node holds about 350 kB, of the 256 KiB allowed, six seconds after the last job was forgotten.
That is one message still in a link: see [R30 and R31](bugs/R30-R31-a-link-that-crawls.md).

**Changed tests.**

| Test | Verdict |
|---|---|
| `test_openapi`, `test_security` | They only add the new route |
| `frame.rs` | Stricter: its values now hold a whole forged frame |
| `disk.rs` | Stricter: it demands `Missing`, where any error would do |
| `FastClock` | As strict: the test waits for the expiry itself, and not for a fixed time |
| The simulator's checks of endings, uploads and refusals | Stricter, by their diff |

## R28 and R31 to R39, attacked in turn

**What broke.** R32 had left out [logs](bugs/R40-a-surplus-log-was-the-last.md). An upload's confirmation [could be a late one](bugs/R41-a-late-confirmation.md). R37 [missed shorter rivals, and dropped the results of displaced jobs](bugs/R42-R43-the-results-of-rivals.md). All are fixed.

**What held.** Nothing was found in R28, R33, R34, R36, R38 and R39, by reading and by their tests.
R31 does no harm on real thin links. With `benches/thin_links.py --seed 41 --runs 1`, on a busy host, no node was taken for dead and the lead never changed.
Eight nodes took 38 s to learn and 5.5 s to label. Four on one link took 135 s to learn, as on 726e734, and showed 8 pauses where that showed 5.

Seeds 36, 103, 56 and 631 find R1, R2, R8 and R14 when those are planted. Each test searches up to 40,000 seeds, so a change of the protocol only changes which one it is.
The stale read is the exception: seed 7605 is the first that finds it, so that search was long and could have come up empty. `a_leader_that_believes_a_stale_read_is_caught` finds it without luck, and has taken its place.

**Seven seeds whose checks were called unfair** were replayed on 726e734, and the checks were unfair.

- In 20270107063, 20270116204, 20270119063 and 20270119723 a blob "stays alone". Its one host had been scrapped or had left, and was then given an old disk. No node ever ran on that disk again.
- In 20270105424, 20270112239 and 20270119081 clients "wait in vain". Three or four disks were wiped, with no quorum in between that could have repaired anything, and then the inputs were removed.

| Test or check | Verdict |
|---|---|
| A scrapped host counts as no copy | Stricter wherever copies are demanded, `check_stored` included. That also no longer excuses a blob because some node once left |
| `RemovedInputs` keeps the inputs once a quorum of disks was wiped | Fair: a saved round is promised on a quorum. Every deletion is still checked when it happens |
| `a_result_that_was_rightly_removed_may_be_called_lost` | Stricter than the seed: it asserts that the client was told, and that the bytes were there |
| R20's forged frame | As strict: it follows the longer key of R35 |
| R25's test | Stricter: it keeps both cases and adds one |
| A disk that stays sick need not be cleaned | Fair, since cleaning takes writes, and at 80336a2 no disk stayed sick. But nothing showed that it is cleaned later. Half of them are now mended at the end, and must be |

## The attackers' own changes to tests

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `clean_up` mends half of the sick disks | Stricter on disks, and the earlier check still comes first. Every node's memory is still weighed, though only half of the sick ones while they are sick. It draws only after the jobs are forgotten, so no seed's faults change |
| R27's unit test | As strict. Its set-up moved into a helper, and the confirmation carries the request's own nonce, so it is still one that counts |
| R37's staged test | As strict: the same steps, some of them in a helper |
| `link/tests.rs` | Stricter: R31's first test must pass, and the second allows 600 ms in place of 800. The rest follows a new field |

## R40 to R43, attacked in turn

**What broke.** R43 had [four siblings](bugs/R45-R48-more-of-a-displaced-job.md), three of which lost data, and R25 had left out [uploads](bugs/R49-the-upload-of-an-unreadable-job.md). All are fixed.

**What held,** by reading. R40: a log that has lost an entry is not vouched for until the leader knows its new length, and a read that fails or hangs gives no proof and frees its place.
R41: a confirmation needs the request's own number, and comes only after a write or a read. Every call that removes a file was held against [the list](what-may-be-deleted.md), which lacked only results with too few rounds.

## R44 to R49, attacked in turn

**What broke.** A displaced job [lost its logs](bugs/R50-the-logs-of-a-displaced-job.md), and R49 [kept far too much](bugs/R51-results-beside-an-unreadable-file.md), which one of 1,000 fresh seeds showed. Both are fixed.

**What held,** by reading. R45 and A33 agree wherever both apply, and so do renaming and A32's spares. Nothing was found in `Mirror::assemble`.
R44 only shortens the wait for a message whose sender has sent all of it. A message is still put together by its own number and given out once, so the worst is that one whose last fragment is a heartbeat late is asked for again.

| Test that changed | Verdict |
|---|---|
| `a_node_frees_its_memory_after_lossy_links` | Stricter: the same two seeds, which must now pass |
| The set-up in `staged/results.rs` | As strict: the same steps, in more helpers |

## R50 to R55, attacked in turn

| Fix | Verdict |
|---|---|
| R50 | Nothing was found in `LogCopy::covers`. But its test mends a hole as soon as the node has started. With random jobs and longer holes, records and logs were lost: [R58 and R59](bugs/R58-R59-records-apart-from-their-header.md), [R60 and R61](bugs/R60-R61-a-job-that-fails-at-a-hole.md). Those are fixed, and so by now is [R62](bugs/R62-a-hole-on-a-full-disk.md) |
| R51 | Nothing was found, by reading |
| R52 | It left out [a node that becomes a replica again](bugs/R57-a-new-replica-with-an-old-order.md) with the order still on its way. That is fixed |
| R53 | Nothing was found, by reading, or with flaky disks in those random cases |
| R55 | It holds in the protocol. On a real disk, [the sync on which it relies could succeed in vain](bugs/R56-a-second-sync-that-succeeds.md). That is fixed |

## R56 to R61 and A63, attacked in turn

| Fix | Verdict |
|---|---|
| R56 | Nothing was found, by reading. The cut goes back to the file's length at its last good sync, or to its length before this process first appended. Segments and blobs count only after a sync, and a file that this process has not appended to is never cut |
| R57 | Nothing was found, by reading. Every report carries its node's view, and a new leader starts both numbers afresh, so the wait ends a heartbeat after the slots last changed |
| R58, R59 | Nothing was found. What they keep is looked at again when a segment with records returns, and at each start. A file that never returns keeps those records for good, but they are no more than the disk held at the start |
| R60, R61 | They held only while the node stayed a replica ([R62](bugs/R62-a-hole-on-a-full-disk.md)), and not if the hole was at round 0 ([R63](bugs/R63-a-rewind-with-nothing-to-reach.md)). Both are fixed. Each segment was tried with a disk that is full, a node that is down, restarts or leaves, the loss of another node, and an input that is still there. Forgetting the job frees the logs that they keep, by reading |
| A63 | Nothing was found, by reading. The excuse holds only for the user's own key, and the owner is checked again when the output is published |

## A71 and H96, attacked by reading

| Fix | Verdict |
|---|---|
| A71 | Nothing was found. A client is told `Lost` only if the job has failed, no node has come or gone for three failure timeouts, and no node that is up has a result or a whole log of a shard that it still wants. So a longer partition can bring that answer, as it already could for an archived job. That is what `Lost` is documented to mean. Nothing is deleted, and a later fetch is served if the copy returns. The simulator's `check_lost` looks only at results, so it would not notice a whole log that was called lost |
| H96 | Nothing was found. The renewed duty is the one that the next view would give |
| `Replica::discard`, a suspected sibling of H96 | It cannot stall a recomputation in that way. An order to discard is obeyed only by a node that is no replica, and a renamed result belongs to a former id. The leader rejects a copy only while its job is verified, which it is not while a shard is being recomputed. A narrow case is left, and was not reproduced: a replica whose whole log is rejected after its duty has ended asks for the right one only when that job's view next changes. Until then the shard is a copy short and the job is not archived, but the other copies serve it |

## R62 to R64, attacked in turn

| Fix | Verdict |
|---|---|
| R62 | What its page admits is real, and has since been fixed as [R65](bugs/R65-a-segment-that-returns-as-its-node-leaves.md). Nothing else was found, by reading |
| R63 | Nothing was found, by reading. It only puts off the dropping of the earlier run's logs |
| R64 | Nothing was found, by reading. The error is cleared by the next listing that succeeds, and only a process without a cluster looks at it |
| The change to `is_done_once_any_segment_returns` | As strict. Both older tests keep their 120 s, the full disk still lasts from second 24 to 120, and the cases and assertions are the same |
