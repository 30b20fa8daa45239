# The journal
<!-- Written by tools/journal_index.py. -->

One page for each decision: the problem, the options with their numbers, why one won, and what we got wrong.
A page tells what was true when it was written. [The documents](../docs/README.md) tell what is true now.

For a first taste, read [palettes](palettes.md), [what a saved round consists of](what-a-saved-round-consists-of.md) and
[the full job](the-full-job.md). [One page](what-0-4-0-gained.md) sums up the last release, and single bugs have [pages of their own](bugs/README.md).

| Labeling a grid | |
|---|---|
| [A local schedule](a-local-schedule.md) | What replaced the flows, and the switches on a model's size |
| [A shorter attempt, and a smaller one](a-shorter-attempt.md) | How weather came to take a third of the rounds and of the state, and what is still missed after round 1 |
| [A tree of tiles](a-tree-of-tiles.md) | How a sea of any width is solved in a few rounds |
| [A tree with grades](a-tree-with-grades.md) | How a class's own smoothing reached the fast kernel |
| [Blank areas](blank-areas.md) | How the right label crosses a cloud |
| [Coarse to fine](coarse-to-fine.md) | What replaced the flows, and the switches on a model's size |
| [Flows through blanks](flows-through-blanks.md) | How the right label crosses a cloud |
| [Gaps that do not close](gaps-that-do-not-close.md) | How weather came to take a third of the rounds and of the state, and what is still missed after round 1 |
| [A band that stays in the cache, and tables that skip their rows](memory-and-tables.md) | Why all cores were slow together, and what makes a class tree cheap |
| [Merging small patches](merging-small-patches.md) | Where does a minimum mapping unit run, so that it works on a cluster, in every format and across seams? |
| [One SIMD layer](one-simd-layer.md) | Which library the kernels are written in, and what stays apart |
| [Palettes: a few labels in play, and a bound for all of them](palettes.md) | How to work on a few labels of 180, and keep the bound true for all |
| [Pixels in the lanes: a search in 16 bits, and a proof in 32](pixels-in-the-lanes.md) | How to solve a tile of a real network's output near the hardware's limit |
| [Round 1, a percent at a time](round-1-by-instructions.md) | What made the mosaic, bytes and floats quicker, and why their bars are still missed |
| [From messages to a labeling](rounding.md) | How to get from messages to a labeling |
| [The seam update](seam-update.md) | How two tiles agree, when either may be asleep |
| [The solver's speed on one thread](solver-speed.md) | Where one thread's time goes |
| [Stalls in a sea](stalls-in-a-sea.md) | Why windows of sea stalled under a guide's default settings |
| [The gap on the seams](the-gap-on-the-seams.md) | Why ordinary ground needed a second visit |
| [The price of a seam's proof, and of the rest](the-price-of-a-seams-proof.md) | Why the mosaic had become slower than in 0.3.0, and why the other jobs still miss their bars |
| [Tile size, sweeps a round, sleeping blocks and strips](tile-size-and-sweeps.md) | How to end in round 1 |
| [What a fleet pays for](what-a-fleet-pays-for.md) | Which visits, bytes and instructions a huge job can do without |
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
| [Marginals with a margin](marginals-with-a-margin.md) | How marginals do without a state, and without passes over pixels that have settled |
| [Numbers at a temperature](numbers-at-a-temperature.md) | How floats can be fast, true, and the same on every processor |
| [One objective for learning](one-objective-for-learning.md) | Why two inferences replaced the likelihood and its cap, how the scale is fixed, and what each setting was chosen on |
| [Soft seams](soft-seams.md) | How 180 dense numbers cross a seam in 120 bytes |
| [The weights' step under a lag](the-step-under-a-lag.md) | How to move the weights on a gradient that is four rounds old |
| [Tiles that take turns](tiles-that-take-turns.md) | How twelve large scenes of 180 classes are learned in minutes |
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
| [The numbers of a region graph](the-numbers-of-a-region-graph.md) | How integers keep the bound true for tiny potentials and huge masks alike |
| [The tiles of a region graph](tiles-of-a-region-graph.md) | Who cuts a graph, what a tile reads of it, and what only a large run showed |

| Data in and out | |
|---|---|
| [A confidence that finds mistakes](a-confidence-that-finds-mistakes.md) | Which number tells a reviewer where a map is wrong |
| [A log beside the output](a-log-beside-the-output.md) | How to order the writers of one output, and lose nothing that they replace |
| [A manifest of the input](a-manifest-of-the-input.md) | How to notice every change of a huge input without every node listing it |
| [A map that keeps its proof](a-map-that-keeps-its-proof.md) | How to correct a published map without solving it again, and still state the gap of the whole |
| [A second pass at updates](a-second-pass-at-updates.md) | What it took for an update to name every undone pin, meet its tolerance, keep a minimum area and be quick in a store |
| [Advice that keeps a map](advice-that-keeps-a-map.md) | What to tell somebody whose raster is on another grid |
| [Chunks straight to their names](chunks-straight-to-their-names.md) | How to publish a huge Zarr without copying it, and keep OUT whole |
| [Decoding each block once](decoding-each-block-once.md) | Why real files cost three to twelve times the mosaic, and what waits where now |
| [Features that get no pixel](features-that-get-no-pixel.md) | What `rasterize` does with thin and hidden polygons |
| [Fencing a late writer](fencing-a-late-writer.md) | Why a result is moved into place from a folder that its successor can empty |
| [Hostile input](hostile-input.md) | How to keep a few kilobytes from taking gigabytes, and to tell `chmod` from a write |
| [Making the mosaic](making-the-mosaic.md) | How to make 7 trillion scores on the clock |
| [One set of rules for arrays and stores](one-set-of-rules-for-arrays.md) | Who decides what an xarray means |
| [Planes from the file to the solver](planes.md) | What a tile gets from a grid, and what it keeps of that |
| [What publishing and cold reads cost](publishing-and-cold-reads.md) | Where the time of a huge map's publishing goes, and why cold files still miss their bar |
| [Publishing from every node](publishing-from-every-node.md) | How to put a terapixel map into a store in seconds |
| [Publishing without a client](publishing-without-a-client.md) | Who makes the confidence and the blocks, and why a new leader may simply start again |
| [Reading each object once](reading-each-object-once.md) | What a node keeps of its input, when it has room for a tenth of it |
| [Reading model folders, and writing results](reading-model-folders.md) | How to read a tile of a file that is larger than memory |
| [Reading rasters whose blocks are not our tiles](reading-rasters.md) | What to do when a file's blocks are not our tiles |
| [Reading what GDAL reads](reading-what-gdal-reads.md) | Sidecars, and the files that we misread without a word |
| [Refusing input by the look of its values](refusing-by-look.md) | When do a raster's values show that it is not what it is given as |
| [Replacing a Zarr](replacing-a-zarr.md) | How a Zarr stays readable while it is replaced, and what no writer can do for a reader that stays open |
| [Resuming a network, and the store that it leaves](resuming-a-network.md) | When `predict` may rely on windows that are stored already |
| [Rules as terms of the model](rules-as-terms.md) | How do an area of interest, a legend's rules and an earlier map enter a model without weakening its proof? |
| [Scores without a survey, and pixels without data](scores-and-nodata.md) | How to round logits without a survey, and drop a pixel from the graph |
| [The time of a dry run](the-time-of-a-dry-run.md) | How a dry run predicts a job's time |
| [Undoing a companion](undoing-a-companion.md) | How a confidence whose map never comes is taken back, by anybody, without stopping another writer |
| [Vector files in and out](vector-files-in-and-out.md) | How do vector files reach an engine that reads only rasters, and how does a map become polygons and hectares? |
| [What an xarray forgets](what-an-xarray-forgets.md) | Which mistakes in an xarray can be told from a sound input, and which cannot |
| [What outside services do](what-outside-services-do.md) | How a long job outlasts throttling, expired keys and thin links, and what it takes to reach somebody else's etcd |
| [When a version expires](when-a-version-expires.md) | Why only a writer's own install ends a kept version, and what proves that it may be deleted |
| [Writing a map that is larger than memory](writing-rasters.md) | How to write a COG that is larger than memory |

| The cluster | |
|---|---|
| [A crowd of nodes, and links that stay dead](a-crowd-of-nodes.md) | Why an overloaded leader made more work for itself, and how to get round a dead link |
| [A flood of handshakes](a-flood-of-handshakes.md) | How a node serves its peers and its users while a stranger floods its port |
| [A pause for lost input](a-pause-for-lost-input.md) | When a job that could not read its input has really resumed |
| [A removal that blocks](a-removal-that-blocks.md) | Why etcd's leader stood still when a silent voter was removed |
| [A small job's way](a-small-jobs-way.md) | Where a job of 512 x 512 spends its seconds, beside a huge one and through faults |
| [A tree for weights and gradients](a-tree-for-weights.md) | How large decisions stay out of etcd, and are still durable |
| [Admission by construction](admission-by-construction.md) | How to bound memory for any data without refusing ordinary jobs |
| [An arbiter in the store](an-arbiter-in-the-store.md) | How does a store stop old disks and recoveries from forking a cluster's history? |
| [An ended job's reports, through a recovery](an-ended-jobs-reports.md) | How they outlast a recovery, and when a client is told that they are lost |
| [Converting old data](converting-old-data.md) | How a new release takes over the folders and the etcd of an old one |
| [Core nodes and workers](core-nodes-and-workers.md) | What may a cluster count on a machine for, if it can be taken back? |
| [Crashes and stutters](crashes-and-stutters.md) | How a dead or stuttering node is noticed sooner, and why the tiles of clouds are not lent |
| [Dealing and handing over](dealing-and-handing-over.md) | Why did a fleet read its input three times, and what held up its rounds? |
| [Gradients and weights: large sums, large verdicts, dense state](gradients-and-weights.md) | How a runtime made for small tallies carries large sums and dense state |
| [Importing after a recovery](importing-after-a-recovery.md) | How the two sides of a recovery come together |
| [Leases for outputs](leases-for-outputs.md) | Which node publishes a detached job's output, and how it knows that it has the real storage |
| [A cluster that is never calm](never-calm.md) | How long to wait for lost copies and silent voters, when machines keep coming and going |
| [One account of room](one-account-of-room.md) | Who may fill a disk how far, and which copy goes |
| [One authority](one-authority.md) | Why the second consensus protocol went, and how an etcd that is lost or has gone backwards is noticed and recovered |
| [One process alone, and a node's disk](one-process-and-its-disk.md) | Why a laptop runs the cluster's code |
| [Placement](placement.md) | Who runs and who holds each shard |
| [Poison](poison.md) | How to tell a tile that kills its node from bad luck |
| [Recovering without an emptied voter](recovering-without-an-emptied-voter.md) | When the nodes may recover by themselves, though a voter's disk is empty |
| [Saving in a store, and workers that hold nothing](saving-in-a-store.md) | Where do rounds and results go when most machines may vanish at once? |
| [Stragglers](stragglers.md) | How not to wait for the slowest machine |
| [Tagged fields](tagged-fields.md) | How stored values outlast changes of their types |
| [The cold start: restarting etcd when one disk may be old](the-cold-start.md) | How voters restart when one disk may be old, and what the model checker found wrong with each version of the rule |
| [The cost of a round](the-cost-of-a-round.md) | States as a cache, records as patches, and what a sleeping shard still costs |
| [The engine's fingerprint](the-engines-fingerprint.md) | How a half-upgraded cluster gives the answer of one build, and not of neither |
| [etcd under the leader: seats, and a store that can be lost](the-leader-and-etcd.md) | Who commits, and what happens when it or its store is lost |
| [The leader](the-leader.md) | Who commits, and what happens when it or its store is lost |
| [The lost result, and what an ended job shrinks to](the-lost-result.md) | Why an old disk took away a finished job, and what an ended job shrinks to |
| [What a new store may not take back](the-small-side.md) | What a new store may not take back: the roster's majorities, old disks, and rulings |
| [The transport between nodes](the-transport-between-nodes.md) | How a frozen peer delays nobody else |
| [Thin links, and clients that ask for too much](thin-links.md) | Why two thirds of the traffic were repeats, and how to limit what a client holds |
| [Three flow controls](three-flow-controls.md) | Why our own congestion window stays |
| [Voters in doubt, and pauses that came late](voters-in-doubt.md) | Why etcd stayed down in six seeds, and a pause came late in four |
| [What a fleet reads twice](what-a-fleet-reads-twice.md) | Why was a fleet refused, why did it read its input again, and why did its users wait? |
| [What a saved round consists of](what-a-saved-round-consists-of.md) | What must be on disk before a client may see a round |
| [What ended jobs cost](what-ended-jobs-cost.md) | Attempts on the leader's memory and on the time of a takeover |
| [Work follows the tiles](work-follows-the-tiles.md) | How every core stays busy on a map with voids, towns and a bay |

| For its users | |
|---|---|
| [A result by its address](a-result-by-its-address.md) | How does a GIS open a cluster's result without a copy of it? |
| [A shorter manual](a-shorter-manual.md) | How 40,000 words became 25,000, and where the rest went |
| [Fair shares](fair-shares.md) | Why small jobs waited behind a huge one |
| [`predict` in a pipeline](predict-in-a-pipeline.md) | Why could `predict` not use more than 20 windows a second, and what does a window cost now? |
| [Private results](private-results.md) | Who sees a job, and how its owner shares it |
| [Python runs the program's own commands](python-runs-the-commands.md) | How a library gives the same bits as the program |
| [Storing a network's output, and lazy arrays](storing-a-networks-output.md) | Why a network and a lazy array are computed once, into a store |
| [The live page](the-live-page.md) | How to pan over 40 gigapixels that lie on other machines |
| [The locked door](the-locked-door.md) | How to be secure with no step for each machine |
| [Trying to break the users' tool](trying-to-break-it.md) | What odd files and hostile requests found |

| Checking and measuring | |
|---|---|
| [A hundred thousand seeds](a-hundred-thousand-seeds.md) | What the rebuilt engine got wrong once in 4,000 runs, and what three more such runs found |
| [A mapping team's week](a-mapping-teams-week.md) | Whether a team gets from its own files to its client's product with the manual alone |
| [A newcomer's hour](a-newcomers-hour.md) | Which real image to show, and what following our own guides turned up |
| [A stranger's reading](a-strangers-reading.md) | Which words and steps stopped a reader who knew the fields and not the project |
| [Auditing an answer that is too large for a certificate](auditing-a-huge-answer.md) | How to check a proof of 115 TB |
| [The baseline](baseline.md) | What real machines showed |
| [Checking the release](checking-the-release.md) | Whether the last changes of 0.4.0 kept every promise |
| [Checking updates and rules](checking-updates-and-rules.md) | What finds the wrong answers of a new feature, a record under faults or a model of our own? |
| [Deceptive and unusual inputs](deceptive-and-unusual-inputs.md) | Whether the readers were mended for each kind of fault, or only for the reported files |
| [Finishing the team's tools](finishing-the-teams-tools.md) | The page beside Dask's and Ray's, the operator's lifetime, PyTorch, and small jobs beside a huge one |
| [Four hundred nodes](four-hundred-nodes.md) | Where do the rented seconds go on 50 machines? |
| [Leads that are left](leads-that-are-left.md) | Where the next tester should look |
| [One typed layer, one controller, and why four seam protocols stay](one-typed-layer.md) | What six programs can share, and why four seam protocols stay apart |
| [The simplifying pass](simplifying.md) | What a second reading removed, and the bugs that it found |
| [Six seeds of a hundred thousand](six-seeds.md) | Where a node held memory that nobody counted |
| [Testing the solver from outside](testing-the-solver-from-outside.md) | How to know the right answer to a hard scene |
| [Tests that fail by chance](tests-that-fail-by-chance.md) | How to find a race before it fails a run of 5,000 tests |
| [The figures behind the guides](the-figures-behind-the-guides.md) | The runs that used to stand in the manual |
| [The figures of 0.2.0](the-figures-of-0-2-0.md) | How fast was 0.2.0, on one machine and on a hundred? |
| [The figures of 0.1.0](the-first-figures.md) | What was measured before the solver and the control plane were rebuilt |
| [The first release](the-first-release.md) | The wheel, the licences, the dependencies and the OpenAPI file |
| [The full job](the-full-job.md) | What real machines showed |
| [The full survey](the-full-survey.md) | What made it fit, and where the time went under faults |
| [The independent check, again](the-independent-check-again.md) | The same on the final build, with published maps, and a verdict on each changed test |
| [The independent check of one authority](the-independent-check-of-one-authority.md) | What an hour of faults on separate machines showed, and whether the replaced fault tests are as strict |
| [The independent check](the-independent-check.md) | What somebody found who did not read the code |
| [The nightly run and the first screen](the-nightly-run-and-the-first-screen.md) | How a night publishes, where a warm start fails, and what the README may claim |
| [The simulator](the-simulator.md) | How to meet rare faults, and replay them |
| [The site](the-site.md) | How the same pages serve GitHub and MkDocs |
| [The time of `make test`](the-time-of-make-test.md) | Where it goes |
| [The time of the build](the-time-of-the-build.md) | Why a newcomer waited five minutes |
| [Typed bindings](typed-bindings.md) | How one struct became both a flag and a keyword, and why that added code |
| [Verdicts on the narrowings](verdicts-on-the-narrowings.md) | Which limits in the documents are breaches of a promise |
| [Watching a running job, and telling jobs apart](watching-a-running-job.md) | Where progress comes from, what Ctrl-C means, and how the page may cancel |
| [What 0.4.0 gained](what-0-4-0-gained.md) | How this release compares with 0.3.0 and with the baseline, and what each change gained by itself |
| [What the fixes of 0.5.0 cost](what-the-fixes-of-0-5-0-cost.md) | What the fixes of 0.5.0 cost in speed, availability and formats |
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
