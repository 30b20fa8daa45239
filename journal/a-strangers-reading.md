# A stranger's reading
<!-- Checking and measuring: Which words and steps stopped a reader who knew the fields and not the project -->

**The problem.** Those who wrote Seamline cannot tell which of its words are their own. So somebody who knew MAP inference and replicated logs, and had never seen the project, read
the README, [one guide](../docs/networks.md), the grid solver's main loop and the commit path, and listed each word and step that stopped them. The code was frozen, so only comments and
documents were mended. A changed comment in a solver does change [the engine's fingerprint](the-engines-fingerprint.md), though no answer.

## The README and the guide
| What stopped the reader | What was done |
|---|---|
| "Borders" are first what tiles exchange, and then lines between classes | The README keeps only the second meaning |
| "The model" could be the network or the CRF | It says which |
| "Patches" | Explained under the table |
| A map pays a *cost*, and later has a *score* with a bound above it | One clause ties the two together |
| `label`, `learn`, `scores=`, `smoothing=` and `guide=` are used in the guide unexplained | Each is explained |
| `halo` is used before it is defined, and how wide is what a "field of view needs"? | Defined, with both defaults, and half the receptive field |
| "Taken for a sigmoid of two classes"; "on a processor"; "of an array it compares only a sample" | Rewritten |
| `Segmenter` and "chunk" come from nowhere, and how to resume comes last in its section | Introduced, and put first |
| "Four threads" | It is up to four, by the number of cores |

## The solver
| What stopped the reader | What was done |
|---|---|
| **Where is the loop over rounds?** | It is in the runtime. `lib.rs` says so, and names the three calls |
| First pixel, strength, seam, record, sleep, tolerance, cell and round 0 are used before they are defined | Defined in `lib.rs` |
| The bound is a lower one here, and an upper one in reports | Said beside the energy |
| Three seam updates are given, and only one is said to be used | It says where each is used |
| The summary starts an attempt for any wide flat area, and ends a job as soon as its gap is met | Both were incomplete: the first also needs too much gap, and the second waits for an attempt that is owed |
| `schedule` holds numbers, and the schedule is in `wake` | Its first lines say so |
| Debt, retire, news, countdown, pyramid, "dear", "hold together", "a gap that has to travel" | Defined or rewritten where they first occur |
| Comments that lean on the one before: "One after it has made none", "It has none if" | Whole sentences |
| Trust, its phases, and "the first two turns round in the chessboard's order" | Rewritten, with the rule for the phases |
| Block, lane, rest lane, widen, evaluation, regret and ring in the inner loop | Defined in `solve.rs` |
| Which "share of its neighbours'" gap a tile answers for | Stated in `wake.rs` |
| How `advance` and `partial_sums` alternate, and who counts a seam | Stated in `labeling/tile/mod.rs`. `visit.rs` lists its four steps |
| Job's units, ceiling, surplus, step, excess and the halvings in the policy | Explained |
| The policy's "stalled" leaves out the user's patience | Added |

## The commit path
| What stopped the reader | What was done |
|---|---|
| **No place follows a round from the runner to etcd, module by module** | Five steps in the protocol's `lib.rs`, and the missing ones in the architecture |
| **Where are the terms and the truncation? Is the leader etcd's?** | "If you know Raft", in the same file |
| Seal, mark, frontier, window, fold, view, slot, run and rewind are missing from the architecture's words | Added. The glossary gained a few too |
| Durable, saved and committed | Told apart |
| "The two halves, and all bytes"; "shows up an etcd"; "pins"; "owns its output"; "a pure function of its name" | Rewritten |
| "No global barrier", yet the leader waits for every shard | Rule 7 says when the leader holds tiles up |
| The architecture says that `schedule` sweeps | It is `solve` |
| A runner's stages, "asking" a tile, and loans to its own threads | Explained in `worker/runner/mod.rs` |
| Why an entry waits for the neighbours, and who acknowledges it | It logs their borders. Nobody does: replicas tell the leader |
| Which of a replica's methods are on the path | Named in order |
| Draft, verified, "vouches for", and the check that `balance` is 0 | Explained |
| What fences an old leader is told only in `election.rs` | Told in `commit.rs` too |

## What is left
These want a new name, which a comment cannot give.

| Today | Better | Why |
|---|---|---|
| `wake::Standing`, `controller::Standing`, `view::Standing` | `TileStatus`, `Convergence`, `RunStatus` | Three meanings |
| `wake::Balance`, `Mark::balance` | `GapAccount`, `border_checksum` | Two meanings |
| `Mark`, and `mark` in `Progress` and `gap_mark` | `RoundSummary`, `reference_gap` | The same |
| An *attempt* on cells, `RunId::attempt` | `coarse_solve`, `rewinds` | The same |
| A tile that has `retired`, a job that has | `has_given_up`, `is_compacting` | The same |
| `Subproblem::round` | `decode_labeling` | A round is a step of the job |
| `sums`, `has_sums` and `Sums` in the protocol | `transient_sums` | They are not the partial sums |
| `Job::pins` | `fetched_rounds` | A pin is also a fixed pixel, and a file's version |
| `Runner::horizon`, `Job::horizon` | `load_limit`, `first_unbegun_round` | Two definitions |
| `schedule`, `wake` | `parameters`, `schedule` | Each would then hold what it says |
| `fold`, `Kind::Base`, `Kind::Snapshot` | `compact`, `Snapshot`, `WithStates` | Raft's snapshot is our base |
| `offer_sums`, `tile::Task`, `Seams::Open` | `send_sums`, `TileRound`, `SeamFlow::KeepHalf` | They say little |

Nothing outside these paths was read closely, and neither were the kernels, the attempt on cells, the election, recovery or [the tree for large decisions](a-tree-for-weights.md). The reader who wrote these mends was no longer a stranger by then, so they want
a second one. The documentation of the crates was not built.
