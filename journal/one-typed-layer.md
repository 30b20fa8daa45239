# One typed layer, one controller, and why four seam protocols stay
<!-- Checking and measuring: What six programs can share, and why four seam protocols stay apart -->

**The problem.** `Program` is all bytes, which suits the runtime. But each of six programs encoded and decoded its own borders, notes, states
and sums, so nothing checked that a writer and a reader agreed. Five controllers each decided endings in their own way, and built their
events by indexing into JSON. Four of them checked the tolerance and the round limit with their own code.

## What we built
`model::algorithm::Algorithm` declares a border, a note and a state as types, and one blanket implementation makes it a `Program`. Its
`Policy` declares the sums, the directive and the two reports. `model::controller` is the only code that ends a job or writes its events. A policy
says how the job stands (converged, provisional, open, unsolved or failed) and in which round its patience runs out.

| Option | Why not, or why |
|---|---|
| Make the runtime generic over the types | The protocol, the simulator and the node would be compiled six times, and would know the solvers |
| Shared helpers, which five controllers call | Each would still order the endings itself. Three of them had a special case there |
| **Types above a byte-level `Program`; a controller that calls a policy** | Chosen. The three special cases became `Provisional`, `Unsolved` and `lacks_outputs` |

Only the last was built. Rust allows one blanket implementation, so a `Wrapper` now needs a `Wrapped` around it. A default value is
the empty string, which the runtime takes for "nothing", so no policy has to remember that. A state is decoded only on request, and the grids'
quantised messages stay in their own packing, because a tile reads them in place.

**What it cost.** All eight golden answers and their reports kept every bit. CPU seconds on one thread of a busy machine, in three alternating pairs:

| Job | Before (e69bd85) | After (22e6d3b) |
|---|---|---|
| Label `mosaic:2048x2048` | 0.99, 1.15, 1.24 | 0.99, 1.24, 1.20 |
| Label `mosaic:1024x1024` in tiles of 32, to 0.0001 | 1.79, 1.76, 1.93 | 1.58, 1.70, 1.71 |
| Marginals of `mosaic:256x256` | 2.29, 2.55, 2.03 | 2.01, 2.18, 2.35 |
| Label `regions:20000` | 1.63, 1.46, 1.50 | 2.02, 2.01, 1.82 |
| The same again, in the other order | 1.35, 1.41, 1.35, 1.42 | 1.35, 1.42, 1.42, 1.43 |
| Marginals of `regions:8000` | 3.19, 3.65, 2.77 | 2.86, 3.04, 3.85 |
| Learn from scenes | 6.38, 4.47, 4.77 | 5.42, 5.57, 4.72 |
| Learn from a graph | 1.92, 1.64, 1.79 | 1.73, 1.72, 1.76 |

The fourth row looked like a loss, so we profiled it: no encoding or decoding is among the 25 dearest functions.

**Our wrong guess** was that this would delete code. It added about 200 lines. The layer and the controller take 280, and a struct for a report is longer than
the JSON that it replaces. We kept it for the checks, and for having the endings in one table.

## The four seam protocols
| Protocol | What crosses | Used by |
|---|---|---|
| Grid messages | Quantised costs for the few labels in play, by turns | Labeling a grid |
| Grid cavities | Changes to dense beliefs, within a budget of bytes | Marginals and learning on grids |
| Graph messages | Each node's residual, averaged | Labeling, learning, and given counting numbers on graphs |
| Graph beliefs | What belief propagation sends, and a residual for the bound | Marginals on graphs |

Only the graph protocols could serve all six programs, since a grid can be written as a graph. That can be run today, so we ran it: a 96 x 96
mosaic in nine tiles, both ways. The times include the graph solver's slower kernels; the bytes are the protocol's alone.

| | Bytes a cut edge a round | CPU seconds |
|---|---|---|
| Labeling, as a grid and as a graph | 5.7, 32 | 0.04, 0.40 |
| Marginals, as a grid (40 rounds) and as a graph (17) | 9.0, 2,137 | 0.54, 13.2 |

The second row is far above our budget of 120 bytes. Nor can the two graph protocols be one. Averaging needs positive counting
numbers, and with those a chain of 400 variables in tiles of 50 has marginals that are 0.20 from the exact ones, which the other protocol gives in 2 rounds.
Passing beliefs, in turn, is no descent step, and would need its second vector on every link to bound anything. The two grid protocols differ in what a tile may do:
messages are whole, so a tile may sleep and keep nothing, while [changes](soft-seams.md) must each be read once, by a tile that keeps the numbers that they change.

So the four share their carrier, the typed border, and the two on graphs share their codec. Their updates stay apart.
