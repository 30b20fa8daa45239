# The tiles of a region graph
<!-- Region graphs: Who cuts a graph, what a tile reads of it, and what only a large run showed -->

**The problem.** A grid's tile is a rectangle, and every machine can work out its own. A graph's tiles have to be found, every machine
must have the same ones, and no machine may need the whole graph to learn what its tile holds.

## What a tile reads
A *piece* is the tile's variables, every region that holds one of them, and the other variables of those regions. So a cut region's table
is read by all of its tiles and sent by none, as a grid's patch has the edges on its rim. One tile *owns* each region: that of the variable
with the fewest regions, so that a hub's tile is not left to account for all its spokes. A whole graph is simply the piece of a tile that
owns everything, which gave us one type for building, reading, cutting and uploading.

The first interface had a method to ask which variables a tile owns, for writing the result. It lasted ten minutes: `fetch` must work
when the input is gone. A tile's output now names its variables, as runs.

## Who cuts
METIS, once, on the submitter. The regions that are cut, with tiles of 32 variables (`stats.cut_edges`, at 89b3c4d):

| Model | Regions | Runs of 32 numbers | METIS |
|---|---|---|---|
| Segmentation21_11 | 624 | 352 | **108** |
| Pedigree_11 | 279 | 203 | **78** |
| Grids_15 | 760 | 246 | **128** |
| pdb2mcm | 105 | 53 | **6** |
| Grids_11 (a torus) | 200 | 40 | 40 |
| pdb2erl (34 variables) | 56 | **4** | 7 |

On a shuffled 100 x 100 lattice, tiles of 400 cut 994 edges, where perfect squares would cut 800. On `regions:250000` METIS cuts 11,254
regions and the map's own squares 16,636, since the squares take no notice of hubs and blocks. That buys nothing there: both converge in
round 2, and holding the graph takes 1.0 GB against 0.24.

We call METIS only to halve, and recurse ourselves. Asking for all parts at once promises neither a limit on a tile nor that none is
empty, and can print complaints on standard output, which `--json` forbids. Halving also numbers near tiles alike, which shards need.

METIS draws from the C library's `rand()`, so tiles would differ between platforms, and with whatever else in a Python process calls it.
It has a generator of its own behind a flag, which `.cargo/config.toml` sets; that state is global too, so calls take a lock. A test pins the
994. Nodes get pieces and never run METIS, unless a job is submitted by path over HTTP, and then they compare a digest of all pieces.

"Where the graph fits one machine" cannot mean this machine's memory: `--memory` may change no bit. So the rule is in the input.
Several chunks are the tiles; one chunk, a UAI file or `--tile` means METIS, or a refusal.

## The chunked format
Three ways for a tile to find the regions that other chunks share with it:

| Way | Against it |
|---|---|
| Every chunk repeats each region that touches it | The writer must copy regions exactly, and a slip gives a wrong bound |
| The submitter compiles an index of rows | It grows with the cut, and does not fit a job's description |
| **Each region is written once, in a chunk of one of its variables** | A tile reads its neighbours' scopes too |

Only the last was built. `regions:250000` takes 19.3 core-seconds from chunks and 15.8 from the formula, with the same bound and score.
Two things were wrong at first. A tile kept all its neighbours' scopes, which for a hub among a thousand chunks would have been most of the
graph; it now keeps only the regions it chose. And with chunks of 100 variables, parsing `.npy` headers was prominent in a profile
of learning, since every round opened nine chunks again; the last 64 now stay open.

## Fixed point
Scores are `i64`. With `i32`, logs of doubles (up to 745) leave 21 bits, and rounding up would add 2e-4 to a score of a thousand factors.
We began with 40 bits and went to 32 for the solver's sake. The logarithm is raised by a few times its last bit before it is rounded up,
so neither the parsing of the decimal nor libm's error can put the bound too low. On the 15 competition models the proven optima score
within 3e-7 of their references.

## What only a large run showed
The first run on 32 machines was meant to go from 12.5 to 100 million variables. The smallest size stalled, in round 42 and after
480 seconds, at a gap of 0.115%. Every size that we had tried on one machine had converged in round 2, and so did 3 million when we
tried it afterwards. The same job alone had the same gap, so the cluster was not at fault. That solver (d091163) shared a fixed
budget for borders among all tiles, so the more tiles there were, the fewer labels an offer could name. We take that to be the cause:
the budget had just been replaced by a ration for each cut link (e9f55d1), and with the solver after it the job converges in round 2, in 7 seconds.
A limit that depends on the size of the whole model is not tested by a small one.
