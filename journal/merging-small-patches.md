# Merging small patches
<!-- Labeling a grid: Where does a minimum mapping unit run, so that it works on a cluster, in every format and across seams? -->

**The problem.** Clients prescribe a smallest patch. In a trial, 725 of 2,120 patches were under 100 pixels, and GDAL's sieve knows nothing of scores or pins. A merge needs the model, a thin patch can cross any number of seams, and `done` must give the score of what is written.

## Where it runs
Only the last was built. The others lost on paper.

| Option | Verdict |
|---|---|
| In the client, as it writes | It would read the whole input through one machine, which may not see it. A detached job has no client |
| In each painter, with a margin | No fixed margin is enough, since merges chain. The sums would come after `done` is saved |
| A second job | Its input, the labels, would have to be stored somewhere, and somebody would have to submit it |
| Up a tree of tiles | A fixed number of rounds, but messages grow with the map's perimeter |
| **Further rounds of the same job** | The runtime shares them out, saves and recovers them, and every format and `fetch` work unchanged |

The price is the lag. Tiles hear of the solver's end 16 rounds late, and the best round may be earlier still, so each keeps its superseded outputs. Merging the latest labels instead would have been simpler, but then `--min-area 1` would change the map. The extra rounds are reported as `merging`, so the `round` events stay as they were.

## The rule
Smallest first is sequential. Its parallel form lets a patch move when it is smaller than all its small neighbours. Those never touch, so each cost is exact, and `written_score` is the score less their sum.
Finishing each tile's interior first would save rounds, but the result would depend on the tiles. As it is, 20 lines of NumPy on the whole map are the test, and agree bit for bit with tiles of 2 to 100 pixels.

To start each pass from the controller would cost two lags a pass. So tiles keep in step only with their neighbours, and each keeps its last pass's message for one that is behind. On reading it over, that had a deadlock: a tile whose side is settled no longer holds its neighbour back, and so must not wait for that neighbour's pass either. A fuzzer found a second: a tile whose last small patch turned out to be pinned finished without saying so, and the job never ended. A round in which nothing changes now fails the job.

A tile prices each small fragment only for the classes within three fragments of it, and reads the model again if it is offered another.

## Cost
On 84 megapixels of Dubai, a job of 18 processor seconds took 31 with 100 pixels, and 38 with 20,000, in no more memory. The input is read a second time. With 180 classes, 4 megapixels of the watershed took 3.2 in place of 2.5. It has not been run on a gigapixel.
