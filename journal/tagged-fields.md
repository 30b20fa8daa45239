# Tagged fields
<!-- The cluster: How stored values outlast changes of their types -->

**The problem.** Formats 3 and 4 were postcard encodings of live types. Postcard names no field, so each new field was a new format, and 0.3.0 refused every folder of 0.2.0. The golden test pinned a digest of generated bytes. It told us that the format had changed, but never whether an old value could still be read.

## The options

The benchmark is in commit 6b9ca1ff, under `benches/encodings`. It uses stand-ins with the fields of the real types, at full optimisation. Each time is the best of 200 batches on a busy machine.

| | A saved round: bytes | Encode, decode (ns) | An entry of 64 tiles with 30-byte patches: bytes | Encode, decode (µs) | The same with 1,000-byte patches: bytes |
|---|---:|---:|---:|---:|---:|
| postcard, positional | 381 | 232, 195 | 16,577 | 11, 31 | 327,297 |
| prost | 392 | 158, 309 | 19,200 | 25, 65 | 330,240 |
| minicbor, numbered fields | 397 | 383, 263 | 20,100 | 45, 40 | 330,820 |
| **rmp-serde, named fields** | 485 | 401, 576 | 29,964 | 37, 79 | 340,684 |
| ciborium, named fields | 484 | 416, 1,264 | 30,283 | 39, 201 | 341,003 |

A round costs a transaction of etcd, which takes milliseconds, so no time in the table matters for records. What decided was how each can go wrong.

| Mistake | prost | minicbor | Named fields |
|---|---|---|---|
| A new field without a thought for old data | Reads as 0, silently | An error, unless it is optional | An error, unless it is optional |
| A tag is used again for something else | Easy, since it is a number | The same | Unlikely |
| A field is renamed | Harmless | Harmless | An error, or a silent `None`. The golden test catches both |
| What it takes | A second set of types, since ours have enums with data and `Arc` | A second derive, and a number on each field in two crates | One line in each module that stores something |

The last row mattered too: the ledger's types were being redesigned at the same time, and the switch merged without a conflict in them.

## What stays positional

- **Messages.** Nodes of two releases never talk.
- **A log's entries.** Names would add up to 81% to the bytes that every round writes three times, and their encoding is what the chain of digests hashes. Their layout has not changed since 0.2.0, so old logs verify as they are. A new layout must be a new `Kind`.
- **A tile's output,** which is its solver's. Those have not changed since 0.2.0 either, and the corpus fails if one does.
- **A learning job's plan.** A float takes five bytes in MessagePack, and the limits on features were chosen to fill a megabyte at four. So the largest models would no longer fit in a submission. This is the weak spot: a change to `Plan` needs a step in `upgrade`. It would be better if the first tile's output were the whole weights file.

## The golden file

It now holds stored values, chosen so that every field and variant occurs in one. The test reads each with today's types, writes it again, and demands that nothing is missing. Values are only ever added.

## What it cost

A saved round grows by about 100 bytes. I had guessed that nothing else would show, and was wrong. A forgotten job was stored as a whole state, so its tombstone carried a dozen names of empty fields, for ever. One of 100 crowded simulations then left 4,561 bytes on an idle disk, where 4,096 are allowed. Tombstones now have a variant of their own. Leaving out default fields was no way out, since the same types cross the wire in postcard.

## When format 5 became final

We went through everything that 0.4.0 stores, and asked how a later release would tell its format.

| What | Its version | Its fields |
|---|---|---|
| A node's folder, `--state`, etcd | The disk format, in a marker | Named, but for the four above |
| The store's objects | None, which we had missed. A bare `id` now stands for format 5, and a node refuses one that names a later format | Named, but for entries and the lines of a page, which the golden file pins |
| A job's spec | Its engine | JSON. Only a small part of it must stay readable |
| A map's log | `format` in each record | JSON |
| A map's proof | The first byte of its index | Positional. With another version, an update is refused and the map stays as it is |
| Manifests | That of the job or the proof | Named |
| Weights | `format` | JSON |
| A store of `predict` | None | JSON. A stamp that is not understood only has its window made again |

The corpus has a sample of each. We first made it with an earlier build, and five of its tests soon failed, since the proof had been given a new version meanwhile. So a release's sample must come from its very last build.

The conversion now also records that an earlier release's results cannot be computed again. Before, a lost one was rewound, and waited for ever for an engine that can no longer join.
