# A second pass at updates
<!-- Data in and out: What it took for an update to name every undone pin, meet its tolerance, keep a minimum area and be quick in a store -->

[The first design](a-map-that-keeps-its-proof.md) left five gaps. All times here are from a machine with five to ten runnable threads for each core.

## Undone pins
A map's writer read the pins once more, and kept a sample of their runs. So one lost correction among dense pins could go unnamed. Reading the code showed two more such cases: a layer too large to read, and a writer that cannot see the input.

| Option | Verdict |
|---|---|
| A hash for each cell | It cannot tell added pins from lost ones |
| All runs, in the index | Every update would write them all again, and the two other cases remain |
| **Each tile states which of its pixels are pinned** | Their classes are the map's labels. It is recorded once, by whoever has used the pins, and an update reads only those near the edit |

## The woken tiles' own gap
A tile slept once its *shared* debt was paid, and that counts only half of a held seam. So all could sleep while their sum missed the tolerance, as in 6 of 30 edits at 16384 x 16384.
Now a tile halves its tolerance after its first visit, and again after its third. The controller could order that only 16 rounds late. Four of those misses, each made on a fresh map:

| Their gap, in % | First | Second | Third | Fourth |
|---|---|---|---|---|
| Before, after other edits | 1.25 | 1.89 | 0.134 | 0.130 |
| Halving, with leeway for flat areas, and calls at half the tolerance | 0.92 | 1.72 | 0.125 | 0.117 |
| Without the leeway | 0.92 | 1.72 | 0.136 | 0.098 |
| **Without those calls either** | 0.62 | 1.72 | 0.136 | 0.095 |

On fresh seeds at 32768 x 32768 (`benches/updates.py --seed 267556 --runs 30`), 29 of 30 edits met the tolerance, and one ended at 0.25%. They took 1.2 to 4.3 CPU seconds, or 0.4% to 1.6% of the whole job's 270.

## A hundred edits, on other seeds
The test passed on its own seed, and failed on two of the first three others. Both failures began with a new shore.

- Calls woke the sea tile by tile, and it stalled with the wrong label, at a gap of 0.5%. A fresh job solves it on cells, and converged.
- The best labels came in round 2, and the best bound in round 11. A map keeps one round's proof, so the next edit, far inland, woke the sea to mend that.

| Option | Verdict |
|---|---|
| Wake all of a sea at once | Too dear on a huge map, whose gap it does not touch |
| Take the neighbours' labels as given in every round | The last round would be the best, but more seas would stall. Not built |
| A second job | A detached update has nobody to submit it |
| Restart within the job, with every flat tile in reach, if the map would be left unproved (49912f1f) | It mended both. Of six more seeds two failed, one since edits had crept up to a gap of 0.09993% |
| **Also if tiles that miss the tolerance have used a quarter of the map's slack** | That one passed too |

Six fresh seeds then passed, and the woken tiles met the tolerance in 596 of their 600 edits. **Seed 7005 still failed** when last run: its gap holds, but two edits on land wake the sea. A fresh job stalls on one of those models.

I expected certificates to fail on stalled models. None did in 108 random cases, 24 of them with frustrated tables, of which 12 had stalled. They still come from fresh solves, so nothing guarantees one.

## A minimum area
The map no longer holds the labels that were proved, so its proof now keeps the difference. With 100 pixels, the proof of 3072 x 3072 of the watershed is 13% of the map with five classes, and 38% with 180.

To merge all tiles within reach anew would change labels along the rim of that area for no reason. So a dormant tile begins from the parent's map, and reads its scores only if it borders a woken one or has a patch to merge.
`written_score` stays exact since each tile notes what its moves have cost on each seam. A patch of m pixels can be m long, so the tiles within m pixels take part. That grows with the square of the minimum area, and was not timed.

## In a store
An update of a `.vrt` of 8192 x 8192 made 72 requests in turn, and now makes 39.

| Change | Fewer in turn |
|---|---|
| Sections are read by rings, and not as the search for flat tiles reaches each | 14 |
| The old labels' blocks are asked for together | 8 |
| New sections and the index are written together | 4 |
| Checks go beside reads, the log is not read twice, and folders are listed together | 7 |

**Five seconds are missed there.** On a real map of 41 gigapixels, at 100 ms a request, one update took 16 s, of which about 5 listed the input. It used 7 CPU seconds, and was not profiled.
These still grow with the map: a request for the head of each section, a stamp for each input file, and on a disk the hash of the map's files.
A `.zarr` in a store copies every chunk. Readers find chunks by name, so several cannot change in one step, and a map that is always whole matters more.
