# The journal

One page for each decision: the problem, the options with their numbers, why one won, and what we got wrong. A page tells what was true
when it was written. [The documents](../docs/README.md) tell what is true now.

For a first taste, read [palettes](palettes.md), [what a saved round consists of](what-a-saved-round-consists-of.md) and
[the full job](the-full-job.md).

| Labeling a grid | The question |
|---|---|
| [Palettes](palettes.md) | How to work on a few labels of 180, and keep the bound true for all |
| [The seam update](seam-update.md) | How two tiles agree, when either may be asleep |
| [Rounding](rounding.md) | How to get from messages to a labeling |
| [What a tile keeps](what-a-tile-keeps.md) | How 1,000 bytes a pixel fit into 43 |
| [Tile size and sweeps](tile-size-and-sweeps.md) | How to end in round 1 |
| [Blank areas](blank-areas.md), [flows through blanks](flows-through-blanks.md) | How the right label crosses a cloud |
| [Coarse to fine](coarse-to-fine.md), [a local schedule](a-local-schedule.md) | What replaced the flows, and the switches on a model's size |
| [A shorter attempt](a-shorter-attempt.md), [gaps that do not close](gaps-that-do-not-close.md) | How weather came to take a third of the rounds and of the state, and what is still missed after round 1 |
| [When a job ends](when-a-job-ends.md) | Why a small gap is not enough |
| [The solver's speed](solver-speed.md) | Where one thread's time goes |
| [A band that stays in the cache, and tables that skip their rows](memory-and-tables.md) | Why all cores were slow together, and what makes a class tree cheap |
| [One SIMD layer](one-simd-layer.md) | Which library the kernels are written in, and what stays apart |
| [Round 1, a percent at a time](round-1-by-instructions.md) | What made the mosaic, bytes and floats quicker, and why their bars are still missed |

| Marginals and learning on grids | |
|---|---|
| [Counting numbers on grids](counting-numbers-on-grids.md) | Which entropy is exact on chains, bounds log Z, and ignores the tiles |
| [Soft seams](soft-seams.md) | How 180 dense numbers cross a seam in 120 bytes |
| [Numbers at a temperature](numbers-at-a-temperature.md) | How floats can be fast, true, and the same on every processor |
| [Making marginals converge](making-marginals-converge.md) | What goes wrong when all tiles step at once |
| [What learning learns](what-learning-learns.md) | Why the likelihood alone made the model worse |
| [One objective for learning](one-objective-for-learning.md) | Why two inferences replaced the likelihood and its cap, how the scale is fixed, and what each setting was chosen on |
| [A second pass at learning](a-second-pass-at-learning.md) | What was tried for plain RGB, groups, sparse annotations, blending and the guide's defaults |
| [The step under a lag](the-step-under-a-lag.md) | How to move the weights on a gradient that is four rounds old |
| [A lag that follows the scenes](a-lag-that-follows-the-scenes.md) | How long a lag hides a freeze, and who can afford one |

| Region graphs | |
|---|---|
| [Tiles](tiles-of-a-region-graph.md) | Who cuts a graph, what a tile reads of it, and what only a large run showed |
| [Annealing](annealing-a-region-graph.md) | How to reach the LP's bound across seams |
| [Labelings](labelings-of-a-region-graph.md) | How to find one when ties and forbidden entries span tiles |
| [Districts](districts.md) | How a graph of 200,000 variables gets the search that one of 200 does |
| [Labels in play](labels-in-play-on-a-graph.md) | How 9 kB a variable fit into 1.3 |
| [Marginals](marginals-of-a-region-graph.md) | Which entropy is accurate, and still a bound |
| [Separators](separators.md) | How marginals stay as good in a graph of 200,000 variables as in one of 200 |
| [Learning](learning-on-region-graphs.md) | What to learn when a factor is any table, and how much entropy it has |

| Data in and out | |
|---|---|
| [Reading model folders](reading-model-folders.md) | How to read a tile of a file that is larger than memory |
| [Publishing without a client](publishing-without-a-client.md) | Who makes the confidence and the blocks, and why a new leader may simply start again |
| [What publishing and cold reads cost](publishing-and-cold-reads.md) | Where the time of a huge map's publishing goes, and why cold files still miss their bar |
| [Reading rasters](reading-rasters.md) | What to do when a file's blocks are not our tiles |
| [Decoding each block once](decoding-each-block-once.md) | Why real files cost three to twelve times the mosaic, and what waits where now |
| [Hostile input](hostile-input.md) | How to keep a few kilobytes from taking gigabytes, and to tell `chmod` from a write |
| [Reading what GDAL reads](reading-what-gdal-reads.md) | Sidecars, and the files that we misread without a word |
| [Scores and nodata](scores-and-nodata.md) | How to round logits without a survey, and drop a pixel from the graph |
| [Writing rasters](writing-rasters.md) | How to write a COG that is larger than memory |
| [Making the mosaic](making-the-mosaic.md) | How to make 7 trillion scores on the clock |

| The cluster | |
|---|---|
| [What a saved round consists of](what-a-saved-round-consists-of.md) | What must be on disk before a client may see a round |
| [The cost of a round](the-cost-of-a-round.md) | States as a cache, records as patches, and what a sleeping shard still costs |
| [A tree for weights and gradients](a-tree-for-weights.md) | How large decisions stay out of etcd, and are still durable |
| [Three flow controls](three-flow-controls.md) | Why our own congestion window stays |
| [The leader](the-leader.md), [and etcd under it](the-leader-and-etcd.md) | Who commits, and what happens when it or its store is lost |
| [Gradients and weights](gradients-and-weights.md) | How a runtime made for small tallies carries large sums and dense state |
| [A crowd of nodes](a-crowd-of-nodes.md) | Why an overloaded leader made more work for itself, and how to get round a dead link |
| [The engine's fingerprint](the-engines-fingerprint.md) | How a half-upgraded cluster gives the answer of one build, and not of neither |
| [The lost result](the-lost-result.md) | Why an old disk took away a finished job, and what an ended job shrinks to |
| [Poison](poison.md) | How to tell a tile that kills its node from bad luck |
| [Admission by construction](admission-by-construction.md) | How to bound memory for any data without refusing ordinary jobs |
| [Placement](placement.md) | Who runs and who holds each shard |
| [Stragglers](stragglers.md) | How not to wait for the slowest machine |
| [The transport](the-transport-between-nodes.md) | How a frozen peer delays nobody else |
| [Thin links](thin-links.md) | Why two thirds of the traffic were repeats, and how to limit what a client holds |
| [One process and its disk](one-process-and-its-disk.md) | Why a laptop runs the cluster's code |

| For its users | |
|---|---|
| [Python runs the commands](python-runs-the-commands.md) | How a library gives the same bits as the program |
| [Storing a network's output](storing-a-networks-output.md) | Why a network and a lazy array are computed once, into a store |
| [The locked door](the-locked-door.md) | How to be secure with no step for each machine |
| [Trying to break it](trying-to-break-it.md) | What odd files and hostile requests found |
| [Fair shares](fair-shares.md) | Why small jobs waited behind a huge one |
| [The live page](the-live-page.md) | How to pan over 40 gigapixels that lie on other machines |

| Checking and measuring | |
|---|---|
| [Testing the solver from outside](testing-the-solver-from-outside.md) | How to know the right answer to a hard scene |
| [The simulator](the-simulator.md) | How to meet rare faults, and replay them |
| [Six seeds](six-seeds.md) | Where a node held memory that nobody counted |
| [A hundred thousand seeds](a-hundred-thousand-seeds.md) | What the rebuilt engine got wrong once in 4,000 runs, and what three more such runs found |
| [An ended job's reports](an-ended-jobs-reports.md) | How they outlast a recovery, and when a client is told that they are lost |
| [What ended jobs cost](what-ended-jobs-cost.md) | Attempts on the leader's memory and on the time of a takeover |
| [A hundred thousand seeds](a-hundred-thousand-seeds.md) | What the rebuilt engine still gets wrong, once in 4,000 runs |
| [Crashes and stutters](crashes-and-stutters.md) | How a dead or stuttering node is noticed sooner, and why the tiles of clouds are not lent |
| [The full survey](the-full-survey.md) | What made it fit, and where the time went under faults |
| [A pause for lost input](a-pause-for-lost-input.md) | When a job that could not read its input has really resumed |
| [Voters in doubt](voters-in-doubt.md) | Why etcd stayed down in six seeds, and a pause came late in four |
| [The independent check](the-independent-check.md) | What somebody found who did not read the code |
| [The small side](the-small-side.md) | What a new store may not take back: the roster's majorities, old disks, and rulings |
| [The independent check of one authority](the-independent-check-of-one-authority.md) | What an hour of faults on separate machines showed, and whether the replaced fault tests are as strict |
| [The independent check, again](the-independent-check-again.md) | The same on the final build, with published maps, and a verdict on each changed test |
| [One authority](one-authority.md) | Why the second consensus protocol went, and how an etcd that is lost or has gone backwards is noticed and recovered |
| [The cold start](the-cold-start.md) | How voters restart when one disk may be old, and what the model checker found wrong with each version of the rule |
| [Auditing a huge answer](auditing-a-huge-answer.md) | How to check a proof of 115 TB |
| [The baseline](baseline.md), [the full job](the-full-job.md) | What real machines showed |
| [The figures of 0.1.0](the-first-figures.md) | What was measured before the solver and the control plane were rebuilt |
| [A newcomer's hour](a-newcomers-hour.md) | Which real image to show, and what following our own guides turned up |
| [Fencing a late writer](fencing-a-late-writer.md) | Why a result is moved into place from a folder that its successor can empty |
| [The nightly run and the first screen](the-nightly-run-and-the-first-screen.md) | How a night publishes, where a warm start fails, and what the README may claim |
| [Watching a running job](watching-a-running-job.md) | Where progress comes from, what Ctrl-C means, and how the page may cancel |
| [Typed bindings](typed-bindings.md) | How one struct became both a flag and a keyword, and why that added code |
| [Finishing the team's tools](finishing-the-teams-tools.md) | The page beside Dask's and Ray's, the operator's lifetime, PyTorch, and small jobs beside a huge one |
| [The site](the-site.md), [the figures behind the guides](the-figures-behind-the-guides.md) | How the same pages serve GitHub and MkDocs, and the runs that used to stand in them |
| [The first release](the-first-release.md) | The wheel, the licences, the dependencies and the OpenAPI file |
| [The time of the build](the-time-of-the-build.md) | Why a newcomer waited five minutes |
| [The time of `make test`](the-time-of-make-test.md) | Where it goes |
| [A stranger's reading](a-strangers-reading.md) | Which words and steps stopped a reader who knew the fields and not the project |
| [The simplifying pass](simplifying.md) | What a second reading removed, and the bugs that it found |
| [One typed layer](one-typed-layer.md) | What six programs can share, and why four seam protocols stay apart |
