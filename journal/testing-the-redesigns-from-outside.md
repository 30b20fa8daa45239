# Testing the redesigns from outside
<!-- Checking and measuring: Do the new reader, kernels, updates, products and warm starts of 0.6.0 hold on random cases? -->

Somebody who wrote none of this code read it, and then ran the real program on random cases with fresh seeds. Most were run on each change's own build before it was merged, which left time to mend them. [The records under faults](the-promise-checks.md#with-shards-that-leave-memory) are with the other runs. The scripts were not kept.

## What was found

| Bug | How | State |
|---|---|---|
| [T701](bugs/T701-an-edit-between-the-probes.md): a warm start missed an edit of the features, and reported `converged` with an objective of 0.00063 where the true one was 0.016 | The manual said "going by a sample", so we made the edit smaller until the sample missed it: 50 x 60 pixels of two scenes of 320 x 320 | Fixed. The same edit now starts afresh, with a warning |
| T702: `never_beside` on the fast kernel stalled at a gap of 78%, or stood at 414% after twelve rounds, where the earlier kernel had 0.009% and 0.11% | Random legends on small rasters, beside the earlier program. Every certificate was right, so only the comparison showed it | That part is switched off |
| T702: earlier maps with `never_beside` could not be updated, and a new default for `--tile` refused the update of every large one with few classes | Each case also updated the earlier program's map | The same, and the default was taken back |
| [T703](bugs/T703-a-full-worker-and-the-room-for-records.md): one full worker has new jobs refused | The check of the promises, with small workers. It is older than the eviction | Open |
| [T704](bugs/T704-advice-for-a-change-that-was-not-named.md): useless advice after `--changed` | Histories in which the user's word was false | Open |
| [T705](bugs/T705-the-checker-and-a-table-with-fractions.md): `tools/check.py` drops a table's fractions | A second batch of random tables, on the merged program | Mended |

## What held

| Mechanism | Cases | Held against |
|---|---|---|
| The planner and the decoders | 25 arrays of 2 to 56 classes, each as random GeoTIFFs, a stack, an overlapping mosaic and two sharded Zarrs, on a disk and mostly in a store too | A plain GeoTIFF |
| The same, on odd files | Masks, JPEG, WebP, 30 damaged LZW files and five damaged shards | The earlier program |
| Tables and bare cells | 96 folders of 3 to 255 classes, with eight kinds of table | `tools/check.py` with a certificate, and another instruction set |
| Rules and pins | 69 rasters, after T702 | The earlier program's bounds, and the update of its map |
| Learned and filtered scores | 13 rasters with holes, under weights of 0.5.0 or `--filter` | Other threads, memory, tiles and instruction sets. At least 99.9% of the labels were those of 0.5.0 |
| The tree of proofs, shared pieces and `--changed` | Over 30 histories of updates, kills, edits of pieces and restores, half of them from an earlier program's map | A twin with plain updates, the score by NumPy, and what each version had shown |
| Pins that are drawn again | 14 edits of one layer | A fresh drawing |
| Polygons, `--simplify`, `diff`, zones and sheets | 30 maps, with rotated and mirrored grids and noise at the pieces' corners | GDAL's rasterising, and GEOS's checks of a coverage |
| Areas from the index | Three formats after an update, a restore, a merge and an edit | The pixels |
| `predict` in shards | Eight histories of edits and stopped runs | A fresh store without shards |

A smaller batch of the layouts, rules, histories, tables and learned scores was then run on fresh seeds at bd01ad25, with all changes merged. It found only T705.

**Wrong guesses.** Four updates seemed to accept an edited map. Our edit had written the values that were there. And 65535 seemed to be counted as 255, which NumPy had done to our input.

**Not tried:** shared pieces in an object store, but for the project's own histories; a damaged log beside evicted shards; `seamline nightly`; learning from a sample; and anything near a country's size.

## The tests that were changed

| Test | Change | Verdict |
|---|---|---|
| `test_poison.py`: crashes of nodes and children | Its job is endless, and is cancelled | Accepted. Every round is still held to one process, and the job now surely outlasts each crash. Of the last map it checks only the score |
| `test_poison.py`: `plant` | A read that begins in the header is spared | Accepted. No tile's read begins there |
| `test_unequal_shares.py` | C404 may no longer fail | Stricter |
| `test_nightly.py`: learning from last night's weights | It demands fewer rounds and the recorded start, in place of another digest | As strict |
| The cases of `wavefront`, and the histories of `publish` | They gain forbidden pairs, and shared pieces | Stricter |
| The smoother's test of one line | The whole filter is held to its formula, on each instruction set | Accepted |
| The simulator's `has_lost_its_voters` | Etcd need not come back if no disk has a log | Accepted, by reading. It differs only where nothing was ever committed under that identity. A founding that stalls before its first log would now get the operator's help |
