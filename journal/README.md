# The journal
<!-- Written by tools/journal_index.py. -->

One page for each decision: the problem, the options with their numbers, why one won, and what we got wrong.
A page tells what was true when it was written. [The documents](../docs/README.md) tell what is true now.

For a first taste, read [palettes](palettes.md), [what a saved round consists of](what-a-saved-round-consists-of.md) and
[the full job](the-full-job.md). Single bugs have [pages of their own](bugs/README.md).

| Labeling a grid | |
|---|---|
| [A local schedule](a-local-schedule.md) | What replaced the flows, and the switches on a model's size |
| [A shorter attempt, and a smaller one](a-shorter-attempt.md) | How weather came to take a third of the rounds and of the state, and what is still missed after round 1 |
| [Blank areas](blank-areas.md) | How the right label crosses a cloud |
| [Coarse to fine](coarse-to-fine.md) | What replaced the flows, and the switches on a model's size |
| [Flows through blanks](flows-through-blanks.md) | How the right label crosses a cloud |
| [Gaps that do not close](gaps-that-do-not-close.md) | How weather came to take a third of the rounds and of the state, and what is still missed after round 1 |
| [A band that stays in the cache, and tables that skip their rows](memory-and-tables.md) | Why all cores were slow together, and what makes a class tree cheap |
| [One SIMD layer](one-simd-layer.md) | Which library the kernels are written in, and what stays apart |
| [Palettes: a few labels in play, and a bound for all of them](palettes.md) | How to work on a few labels of 180, and keep the bound true for all |
| [Round 1, a percent at a time](round-1-by-instructions.md) | What made the mosaic, bytes and floats quicker, and why their bars are still missed |
| [From messages to a labeling](rounding.md) | How to get from messages to a labeling |
| [The seam update](seam-update.md) | How two tiles agree, when either may be asleep |
| [The solver's speed on one thread](solver-speed.md) | Where one thread's time goes |
| [Tile size, sweeps a round, sleeping blocks and strips](tile-size-and-sweeps.md) | How to end in round 1 |
| [What a tile keeps between rounds](what-a-tile-keeps.md) | How 1,000 bytes a pixel fit into 43 |
| [When a job ends](when-a-job-ends.md) | Why a small gap is not enough |

| Marginals and learning on grids | |
|---|---|
| [A filter in front of the CRF](a-filter-in-front-of-the-crf.md) | How to get a filter's accuracy without annotations, and without its risks |
| [A gate on familiar ground](a-gate-on-familiar-ground.md) | How learning can correct a network and never make its map worse |
| [A lag that follows the scenes](a-lag-that-follows-the-scenes.md) | How long a lag hides a freeze, and who can afford one |
| [A second pass at learning](a-second-pass-at-learning.md) | What was tried for plain RGB, groups, sparse annotations, blending and the guide's defaults |
| [Counting numbers on grids](counting-numbers-on-grids.md) | Which entropy is exact on chains, bounds log Z, and ignores the tiles |
| [Learning on a stack of bands](learning-on-a-stack-of-bands.md) | What 0.3.0 measured, with a network's logits and the image as plain features |
| [Making marginals converge](making-marginals-converge.md) | What goes wrong when all tiles step at once |
| [Numbers at a temperature](numbers-at-a-temperature.md) | How floats can be fast, true, and the same on every processor |
| [One objective for learning](one-objective-for-learning.md) | Why two inferences replaced the likelihood and its cap, how the scale is fixed, and what each setting was chosen on |
| [Soft seams](soft-seams.md) | How 180 dense numbers cross a seam in 120 bytes |
| [The weights' step under a lag](the-step-under-a-lag.md) | How to move the weights on a gradient that is four rounds old |
| [What learning learns: a prior, a limit and a screen around the likelihood](what-learning-learns.md) | Why the likelihood alone made the model worse |

| Region graphs | |
|---|---|
| [Reaching the LP's bound on a region graph, across tiles](annealing-a-region-graph.md) | How to reach the LP's bound across seams |
| [Districts: one set of rules for region graphs of any size](districts.md) | How a graph of 200,000 variables gets the search that one of 200 does |
| [From beliefs to a labeling, across tiles](labelings-of-a-region-graph.md) | How to find one when ties and forbidden entries span tiles |
| [Few labels in play on a region graph](labels-in-play-on-a-graph.md) | How 9 kB a variable fit into 1.3 |
| [Learning on region graphs](learning-on-region-graphs.md) | What to learn when a factor is any table, and how much entropy it has |
| [Marginals on a region graph: which entropy](marginals-of-a-region-graph.md) | Which entropy is accurate, and still a bound |
| [Separators: marginals that are as good in a large graph as alone](separators.md) | How marginals stay as good in a graph of 200,000 variables as in one of 200 |
| [The tiles of a region graph](tiles-of-a-region-graph.md) | Who cuts a graph, what a tile reads of it, and what only a large run showed |

| Data in and out | |
|---|---|
| [A confidence that finds mistakes](a-confidence-that-finds-mistakes.md) | Which number tells a reviewer where a map is wrong |
| [A log beside the output](a-log-beside-the-output.md) | How to order the writers of one output, and lose nothing that they replace |
| [Advice that keeps a map](advice-that-keeps-a-map.md) | What to tell somebody whose raster is on another grid |
| [Decoding each block once](decoding-each-block-once.md) | Why real files cost three to twelve times the mosaic, and what waits where now |
| [Features that get no pixel](features-that-get-no-pixel.md) | What `rasterize` does with thin and hidden polygons |
| [Hostile input](hostile-input.md) | How to keep a few kilobytes from taking gigabytes, and to tell `chmod` from a write |
| [Making the mosaic](making-the-mosaic.md) | How to make 7 trillion scores on the clock |
| [One set of rules for arrays and stores](one-set-of-rules-for-arrays.md) | Who decides what an xarray means |
| [What publishing and cold reads cost](publishing-and-cold-reads.md) | Where the time of a huge map's publishing goes, and why cold files still miss their bar |
| [Publishing without a client](publishing-without-a-client.md) | Who makes the confidence and the blocks, and why a new leader may simply start again |
| [Reading model folders, and writing results](reading-model-folders.md) | How to read a tile of a file that is larger than memory |
| [Reading rasters whose blocks are not our tiles](reading-rasters.md) | What to do when a file's blocks are not our tiles |
| [Reading what GDAL reads](reading-what-gdal-reads.md) | Sidecars, and the files that we misread without a word |
| [Refusing input by the look of its values](refusing-by-look.md) | When do a raster's values show that it is not what it is given as |
| [Resuming a network, and the store that it leaves](resuming-a-network.md) | When `predict` may rely on windows that are stored already |
| [Scores without a survey, and pixels without data](scores-and-nodata.md) | How to round logits without a survey, and drop a pixel from the graph |
| [What an xarray forgets](what-an-xarray-forgets.md) | Which mistakes in an xarray can be told from a sound input, and which cannot |
| [What outside services do](what-outside-services-do.md) | How a long job outlasts throttling, expired keys and thin links, and what it takes to reach somebody else's etcd |
| [Writing a map that is larger than memory](writing-rasters.md) | How to write a COG that is larger than memory |

| The cluster | |
|---|---|
| [A crowd of nodes, and links that stay dead](a-crowd-of-nodes.md) | Why an overloaded leader made more work for itself, and how to get round a dead link |
| [A flood of handshakes](a-flood-of-handshakes.md) | How a node serves its peers and its users while a stranger floods its port |
| [A tree for weights and gradients](a-tree-for-weights.md) | How large decisions stay out of etcd, and are still durable |
| [Admission by construction](admission-by-construction.md) | How to bound memory for any data without refusing ordinary jobs |
| [Converting old data](converting-old-data.md) | How a new release takes over the folders and the etcd of an old one |
| [Gradients and weights: large sums, large verdicts, dense state](gradients-and-weights.md) | How a runtime made for small tallies carries large sums and dense state |
| [Importing after a recovery](importing-after-a-recovery.md) | How the two sides of a recovery come together |
| [Leases for outputs](leases-for-outputs.md) | Which node publishes a detached job's output, and how it knows that it has the real storage |
| [A cluster that is never calm](never-calm.md) | How long to wait for lost copies and silent voters, when machines keep coming and going |
| [One process alone, and a node's disk](one-process-and-its-disk.md) | Why a laptop runs the cluster's code |
| [Placement](placement.md) | Who runs and who holds each shard |
| [Poison](poison.md) | How to tell a tile that kills its node from bad luck |
| [Recovering without an emptied voter](recovering-without-an-emptied-voter.md) | When the nodes may recover by themselves, though a voter's disk is empty |
| [Stragglers](stragglers.md) | How not to wait for the slowest machine |
| [Tagged fields](tagged-fields.md) | How stored values outlast changes of their types |
| [The cost of a round](the-cost-of-a-round.md) | States as a cache, records as patches, and what a sleeping shard still costs |
| [The engine's fingerprint](the-engines-fingerprint.md) | How a half-upgraded cluster gives the answer of one build, and not of neither |
| [etcd under the leader: seats, and a store that can be lost](the-leader-and-etcd.md) | Who commits, and what happens when it or its store is lost |
| [The leader](the-leader.md) | Who commits, and what happens when it or its store is lost |
| [The lost result, and what an ended job shrinks to](the-lost-result.md) | Why an old disk took away a finished job, and what an ended job shrinks to |
| [The transport between nodes](the-transport-between-nodes.md) | How a frozen peer delays nobody else |
| [Thin links, and clients that ask for too much](thin-links.md) | Why two thirds of the traffic were repeats, and how to limit what a client holds |
| [Three flow controls](three-flow-controls.md) | Why our own congestion window stays |
| [What a saved round consists of](what-a-saved-round-consists-of.md) | What must be on disk before a client may see a round |

| For its users | |
|---|---|
| [Fair shares](fair-shares.md) | Why small jobs waited behind a huge one |
| [Private results](private-results.md) | Who sees a job, and how its owner shares it |
| [Python runs the program's own commands](python-runs-the-commands.md) | How a library gives the same bits as the program |
| [Storing a network's output, and lazy arrays](storing-a-networks-output.md) | Why a network and a lazy array are computed once, into a store |
| [The live page](the-live-page.md) | How to pan over 40 gigapixels that lie on other machines |
| [The locked door](the-locked-door.md) | How to be secure with no step for each machine |
| [Trying to break the users' tool](trying-to-break-it.md) | What odd files and hostile requests found |

| Checking and measuring | |
|---|---|
| [A hundred thousand seeds](a-hundred-thousand-seeds.md) | What the rebuilt engine got wrong once in 4,000 runs, and what three more such runs found |
| [A newcomer's hour](a-newcomers-hour.md) | Which real image to show, and what following our own guides turned up |
| [A pause for lost input](a-pause-for-lost-input.md) | When a job that could not read its input has really resumed |
| [A stranger's reading](a-strangers-reading.md) | Which words and steps stopped a reader who knew the fields and not the project |
| [An ended job's reports, through a recovery](an-ended-jobs-reports.md) | How they outlast a recovery, and when a client is told that they are lost |
| [Auditing an answer that is too large for a certificate](auditing-a-huge-answer.md) | How to check a proof of 115 TB |
| [The baseline](baseline.md) | What real machines showed |
| [Crashes and stutters](crashes-and-stutters.md) | How a dead or stuttering node is noticed sooner, and why the tiles of clouds are not lent |
| [Deceptive and unusual inputs](deceptive-and-unusual-inputs.md) | Whether the readers were mended for each kind of fault, or only for the reported files |
| [Fencing a late writer](fencing-a-late-writer.md) | Why a result is moved into place from a folder that its successor can empty |
| [Finishing the team's tools](finishing-the-teams-tools.md) | The page beside Dask's and Ray's, the operator's lifetime, PyTorch, and small jobs beside a huge one |
| [One authority](one-authority.md) | Why the second consensus protocol went, and how an etcd that is lost or has gone backwards is noticed and recovered |
| [One typed layer, one controller, and why four seam protocols stay](one-typed-layer.md) | What six programs can share, and why four seam protocols stay apart |
| [The simplifying pass](simplifying.md) | What a second reading removed, and the bugs that it found |
| [Six seeds of a hundred thousand](six-seeds.md) | Where a node held memory that nobody counted |
| [Testing the solver from outside](testing-the-solver-from-outside.md) | How to know the right answer to a hard scene |
| [The cold start: restarting etcd when one disk may be old](the-cold-start.md) | How voters restart when one disk may be old, and what the model checker found wrong with each version of the rule |
| [The figures behind the guides](the-figures-behind-the-guides.md) | How the same pages serve GitHub and MkDocs, and the runs that used to stand in them |
| [The figures of 0.1.0](the-first-figures.md) | What was measured before the solver and the control plane were rebuilt |
| [The first release](the-first-release.md) | The wheel, the licences, the dependencies and the OpenAPI file |
| [The full job](the-full-job.md) | What real machines showed |
| [The full survey](the-full-survey.md) | What made it fit, and where the time went under faults |
| [The independent check, again](the-independent-check-again.md) | The same on the final build, with published maps, and a verdict on each changed test |
| [The independent check of one authority](the-independent-check-of-one-authority.md) | What an hour of faults on separate machines showed, and whether the replaced fault tests are as strict |
| [The independent check](the-independent-check.md) | What somebody found who did not read the code |
| [The nightly run and the first screen](the-nightly-run-and-the-first-screen.md) | How a night publishes, where a warm start fails, and what the README may claim |
| [The simulator](the-simulator.md) | How to meet rare faults, and replay them |
| [The site](the-site.md) | How the same pages serve GitHub and MkDocs, and the runs that used to stand in them |
| [What a new store may not take back](the-small-side.md) | What a new store may not take back: the roster's majorities, old disks, and rulings |
| [The time of `make test`](the-time-of-make-test.md) | Where it goes |
| [The time of the build](the-time-of-the-build.md) | Why a newcomer waited five minutes |
| [Typed bindings](typed-bindings.md) | How one struct became both a flag and a keyword, and why that added code |
| [Voters in doubt, and pauses that came late](voters-in-doubt.md) | Why etcd stayed down in six seeds, and a pause came late in four |
| [Watching a running job, and telling jobs apart](watching-a-running-job.md) | Where progress comes from, what Ctrl-C means, and how the page may cancel |
| [What ended jobs cost](what-ended-jobs-cost.md) | Attempts on the leader's memory and on the time of a takeover |
| [What the redesigns cost](what-the-redesigns-cost.md) | Whether the log beside OUT, tagged records and the checks of inputs made anything slower |

| Many bugs at once | |
|---|---|
| [Attacking the fixes to access control](attacking-access.md) |  |
| [Attacking the fixes for files and maps](attacking-files-and-maps.md) |  |
| [Attacking the fixes of learning and the Python package](attacking-learning.md) |  |
| [Attacking the fixes for standstills](attacking-standstills.md) |  |
| [Attacking the budget](attacking-the-budget.md) |  |
| [Attacking the quorum's fixes](attacking-the-quorum.md) |  |
| [Attacking the writers](attacking-the-writers.md) |  |
| [Attacking the fixes of bounds, gaps and beliefs](attacking-true-numbers.md) |  |
| [Attacking what is saved](attacking-what-is-saved.md) |  |
| [Tests that failed under load](tests-that-failed-under-load.md) |  |
| [The promise checks](the-promise-checks.md) |  |
| [Which promises held at 0.2.0](the-promises-at-0.2.0.md) |  |
| [The simulator's hardships](the-simulators-hardships.md) |  |
| [What may be deleted, and why](what-may-be-deleted.md) |  |
| [What the fixes cost](what-the-fixes-cost.md) |  |
