# An index in sections
<!-- The cluster: How to keep the index of a huge job out of any one object -->

The leader keeps a line for each entry of each log until that is folded. Now and then it wrote them all in one *whole* page, which it copied and encoded in one piece. A successor had 4 s to read that page, and began again with the listing after any error. With 4,096 shards, a leader of 128 MiB reached 306 MiB (FL5).

## What changed
- **A page is whole for some sections of 64 shards,** and the sections take turns on pages that are written anyway. No page has more than about 32,768 lines. An earlier release's whole page is read as whole for all sections.
- **A successor reads from the oldest page on,** at most 16 MiB ahead, and repeats only the page that failed. It first goes on with the sections that its predecessor had not reached. Without that, a test with a new leader every five rounds never deleted a page.
- **A log's lines lie in a vector,** where they were in a half-empty tree.
- **The leader's tiles make room for its indexes,** up to half of their memory. Once an index has a sixteenth of the leader's memory, its logs are folded at every snapshot.

A manifest with parts beside it would also have bounded each object. But it needs a second kind of object, with its own rules for deposed leaders and for garbage.

## What it gains, and what is left
In one run of the tester's scene, the leader's peak was 162 MiB in round 47, beside 110 and 112 MiB on the other nodes. That test stops at 160 MiB, so the true peak may be higher. The old leader held 176 MiB in round 62, with a peak of 306. **So FL5 is still open.** That job's tiles are so small that there is nothing to evict, and a log cannot be folded before its first snapshot.

Nothing was measured at 65,536 shards, and a takeover still reads every line. The next step is to keep old lines encoded, or out of memory altogether. Only the last rounds' marks are needed with their partial sums, but readers compare whole heads, and a lost entry makes older marks count again.
