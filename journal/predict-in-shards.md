# `predict` in shards
<!-- Data in and out: Why windows are first stored one by one, and only then packed into shards -->

## The problem

`predict` wrote one object for each window of 512 pixels. That is 3,815 objects a gigapixel, and 30 million for a country. No reader can join requests for different objects, so at 5,500 reads a second the scores alone took an hour and a half on any fleet.

Three things had to stay true. A stopped run loses no window. An update runs the network only where the image has changed. And no call ends well with another network's windows in its store.

## The options

| | Why not |
|---|---|
| Larger chunks | Chunks of 2048 made a small job 2.2 times slower |
| A worker makes a whole shard, and writes it once | It needs a 64th of the writes. But a kill loses up to 64 windows on each worker, a small image has few tasks for Ray, and every rule about comparing, stamps and updates would be written a second time |
| Adding to a shard in place | An object store cannot |
| **Stage each window as before, and pack at the end** | Chosen. It was the only one that was built |

## The decision

`ShardedArray` has the methods of `ChunkedArray`, so the plan, the checks of the network, the stamps and the log of updates are the same for both. A window is staged under `windows/`. When all are there, a task for each shard joins their compressed bytes behind an index, writes that once, and removes them. On Ray those tasks go to the workers.

- **A shard has all its windows, and overrules a staged one.** So a listing tells what is stored, without any index being read. We first thought of letting the staged window win. An overtaken update's stale shard would then have passed every survey, and failed every packing.
- **A packer that finds its shard written compares its windows with it.** Once windows are removed, a late call's write no longer meets the first call's chunk, which is where two networks used to be told apart.
- **An update stages a shard's sound windows again, and then removes the shard.** The store is then an unfinished one like any other.
- **The index comes first, and the chunks follow in Z order,** so that a square of tiles is one range of bytes.
- **Shards have 4096 pixels a side.** With 8192, one shard of a flat network's 180 classes would have 1.4 GB, and it is held about three times while it is written.
- **Small images stay as they were,** since we have promised that GDAL opens the store, and sharding needs Zarr 3 and a codec that most installed GDALs lack. The limit of 1,024 windows of 512 is a judgement, and was not measured.

## Measured

A function that returns one stored output of a real network, into memory, on a machine with a load of 80. Each figure is the processor time of two runs.

| | ns a pixel, plain | In shards | Files of chunks | Peak MiB, plain and in shards |
|---|---|---|---|---|
| 5 classes, 8192 x 8192, 3.4 bytes a pixel | 77, 77 | 89, 86 | 256 to 4 | 270; 810 |
| 180 flat classes, 4096 x 4096, 21 bytes a pixel | 987, 968 | 1,058, 1,028 | 64 to 1 | 1,364; 2,326 |

So packing costs about 3 ns for each stored byte. In a store it adds a read and a deletion for each window, and the bytes are written twice.

## The target of 1.3 times the bare network is missed

`benches/predict.py` with the network of 180 classes gave 1.79 and 1.94, without shards. By `perf`, in parts of the bare network's time, zstd takes 0.47, the softmax 0.23, copies up to 0.14, and the look at the first windows' logits 0.07. So a free softmax would still leave 1.5, and [zstd's faster settings](predict-in-a-pipeline.md) save a fifth of its time for half as many bytes again. Nothing was changed.

The next thing to try is an encoder of our own that writes zstd's frames with runs of zeros and coded literals only, straight from the softmax's rows.

## What is left

- **It has still not run on a GPU.**
- The gain in requests needs a reader that joins ranges, and was not measured here.
- Writes cost 1.9 cents a gigapixel, as before. Workers that make whole shards would remove that.
- Packing begins only when all windows are stored, and an update unpacks on the driver alone.
- `tests/corpus` needs a sharded store at the next release.

We asked for a machine with a GPU three more times for 0.6.0, and none could be started.
Six more requests, with the tests and the benchmark ready to run, got none either.
