# The time of a dry run
<!-- Data in and out: How a dry run predicts a job's time -->

A dry run said 1 s for a job of 19. Below 4,096 tiles it took no sample, and the program's guess knows nothing of weights or of decoding.

Now every labeling of more than 12 tiles is sampled for its time. Its disk is still sampled only in large jobs, so that a submission and its dry run agree.

| What is timed | Outcome |
|---|---|
| Single tiles | About twice too much at 180 classes. A tile of 256 pixels with its rim decodes four chunks of 512, and in a job a quarter of one |
| A tile's second run | Not tried: the planes are kept, so it would leave out the weights |
| **The last of four tiles in a row** | It finds most of its input decoded, as in a job. This is what is done |

The sample's input is fetched ahead, so a store's delay does not count. Runs without data count in the mean but not against the sample's size.
Later rounds and the writing of the map are left out, so a job with many hard tiles or a tight tolerance takes longer than it says.

**A factor of two is not shown,** since the only machine was overloaded eight times, and slowed a dry run and its job unequally.

| | It said | The job took | The job's processor time |
|---|---|---|---|
| 8192² x 180, four threads | 48 s | 286 s | 81 s |
| 1536² x 12 with weights, one thread | 8.8 s | 25 s | 2.3 s |

Repeat `benches/object_store.py DIR dry-run --weights W.json` on a quiet machine.

## Later rounds

Five kinds of job took 0.8 to 2.7 times what their dry runs said, and their first rounds were 67% to 98% of their time. So the time is now multiplied by 1.4. To sample the later rounds would need each tile's neighbours solved too.
That would have put those five between 0.55 and 1.9. But it was fitted on them, and a second try on a machine that was overloaded eight times gave 0.4 to 3.0. The factor of two is still not shown.

## Waiting is no work

Once tiles were fetched by [a planner](one-planner-for-reading.md), the sample's input was no longer fetched ahead. Nobody had granted the sample a cache, so the planner had no room. Each wait counted as work: 648 megapixels of COGs were given 3.0 core-hours and took 0.05, and the dry run itself took 46 s.
The sample now has up to 256 MiB. **Timing it by its thread's processor clock was taken back.** On a cluster a child process solves the tiles, so a job of 9 s was said to take 0.03 s, and a huge one passed for brief and held small ones up. The wall clock counts waiting again, so an estimate from a slow store or a busy machine can be too high. The child should time its own work. The figures here were taken with the processor clock, in one process.

The requests are not sampled, since a run of four tiles says nothing of the planner's runs. They follow from the objects in a block, the blocks in an object, and the root of the blocks that can wait (`raster::read::fetching`).

| One process, tiles of 512 | The dry run's seconds | Core-hours: said; taken | Requests: said; taken |
|---|---|---|---|
| COGs, 5 classes, 648 Mpx | 7 | 0.076; 0.042 | 247; 482 |
| Shards, the same | 6 | 0.054; not run | 207; not run |
| A stack, 180 classes, 163 Mpx | 16 to 32 | 0.059; 0.036 | 6,251; about 4,300 |

These are single runs on a machine that was overloaded two to four times, and the stack's job ran with an earlier program, whose looks for sidecars are left out here. **Both lie within a factor of two here, but only just.** The requests leave out the samples, which took 300 requests of those COGs, and all that a cluster reads twice.
