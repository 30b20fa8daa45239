# Chunks straight to their names
<!-- Data in and out: How to publish a huge Zarr without copying it, and keep OUT whole -->

## The problem

Publishing took 256 s of [the target's](four-hundred-nodes.md#the-target) 1,104. The machines' records, second by second, show where.

| Seconds | What happened | Cores in use, of 400 |
|---:|---|---|
| 61 | 4,049 pieces were painted and staged, in about 34,000 requests | 120 to 270 |
| 8 | One node listed the staged chunks, and committed | 1 |
| 185 | It had the store copy 16,000 chunks into place, in three requests each | 1 to 2 |

So the copy had to go. [Earlier](publishing-from-every-node.md) we had turned down writing straight to OUT, since two writers could mix their chunks and neither would know. But each chunk already carries its claim's signature, so both can know.

## The decision

A Zarr has two ways to name a chunk, and its metadata says which counts. Painters now *place* each chunk under the other name, if nothing is there, and the install moves only the metadata. `crates/publish/src/placing.rs` has the three rules.

| Option | Requests for a chunk, by all nodes and by one | Why not |
|---|---|---|
| Stage, and copy from one node, as before | 1; and 1 in S3, 3 in MinIO | The problem. It remains for maps of under 64 chunks, and wherever placing is not allowed |
| The same copies from all nodes | 2 to 4; 0 | The store still moves every byte twice, and each install needs a second round of dealing |
| Painters begin uploads at the final names, and the install completes them | 4; 1 | Nothing shows early, which is tidier. But nobody can check that an upload is still there, a lifecycle rule may abort it after the commit, and it cannot be installed twice |
| **Place** | 1; 0 | |

Only the last was built. Its details had options too.

| Question | Chosen | What lost |
|---|---|---|
| Two writers want the free names | Only the first open claim gets them. Any other commit then overtakes that writer, so its chunks are litter | An earlier writer's install could move a later one's chunks into that one's draft. Every writer could then place, but across two grids a sound writer would fail. The price is that a claim which was left open, as by a job cancelled before it wrote, sends the next writer the old way |
| Who may have placed | A record in the log | Any claim that never committed. Each such claim would make the next version write blank chunks for all its sea, for good |
| Whose chunk it is | The tag that its painter reports, or else its signature | The listing alone would publish a file that somebody had put there since. The signature alone costs the publisher a request a chunk |
| A name that is taken | The chunk is staged, and the install deals with what is there | Replacing litter at once needs a second copy of the install's care |
| The chunks of a map over 524,288 pixels long | 8,192 a side, one for a piece | 4,096 makes every listing, and the keeping of an old version, four times as long. A reader of one pixel now inflates 64 MiB |

What it costs: a listing of OUT shows the chunks before the commit, and whoever removes OUT during the painting removes them too. The old version is still copied to the kept folder at one node's request.

## Why painting took a minute

- **A third of it is computing.** The nodes used 7,600 core-seconds, or 29 ns a pixel, which is 19 s of the fleet. A profile of 8192² x 180 gave 33 ns: 20 for the proofs of the seams, 5 for gzip, and 2 for zstd.
- **The publisher listed the whole input again,** in 1,800 requests. It wanted the versions for the map's index, and had not been told where the manifest's parts are. It waits only 10 s for them, so quicker painting would have left them out, and the next update would have read everything.
- **Pieces were dealt in Z order.** A node has the outputs of one stretch, so at any time some of the nodes served all painters. They are now dealt in the order of their reversed numbers.
- **Each thread had four pieces at once,** of ten in all, on processors that differ twofold. Large pieces now come two at a time.

The last two were guesses, since the records did not say whether a painter waited for outputs or for the store. A slow piece now logs that.

## Measured

| | Before | Now |
|---|---|---|
| 41 gigapixels on 400 nodes, into MinIO | 35 s, of which 14 copied | 20 s |
| A terapixel of stand-in chunks at 100 ms a request, as a new map | 48 s | 18 s, in 15,250 requests |
| The same in the place of another | | 33 s, in 45,532: each old chunk is copied and deleted |

Each is one run. The first row has all these changes together, and others to the cluster. The others are `benches/object_store.py publish`, which only placing affects, on a machine that was overloaded five times.

Of the 20 s, 2 went before the first piece, 10 to painting, and 7 to the commit, the metadata and the witness. A usual piece waited 0.4 s for its outputs, took 2 s to encode beside another, and **waited 4 s for the store**.
So painting is now bound by how fast the store takes the map's 2.5 GB. At that rate the target's 16 GB would take about 40 s, and publishing about 50.

## What the histories found

The [histories](a-log-beside-the-output.md#evidence) now place chunks in three answers of four, and half of their maps leave a chunk out. The model check has 44,890 more states, in which three writers ask to place.
After these two fixes 20,000 histories in a store passed, with 70,168 processes, 8,023 of them killed, 54,562 commits and 38,146 files by hand.

- **History 4650 lost a user's file, in code that was not new.** A sidecar is first removed and later written. Both steps set aside what they found under the same name, so a second save during one install was taken for kept. An earlier run of 10,000 histories, with other numbers of calls, had not met that.
- History 13387 set aside a chunk of a painter who had been frozen for two commits. That cost only room. Any earlier claim's signature now marks litter, and the plan no longer lists the placers.

## An update still writes every chunk

A plain Zarr in a store can change in one step only through its metadata, and the only switch there renames all chunks. To replace two chunks where they lie would show half an update, and for good if the writer died. So "only the changed pieces" and "always one whole version" exclude each other, and we kept the second. A `.vrt` has both.
An update's chunks are placed too, which saves one copy of each. One way remains untried: keep the previous version under the unused names, so that each update after the first writes only what the last two have changed.
