# The time of the build
<!-- Checking and measuring: Why a newcomer waited five minutes -->

**The problem.** A stranger should get from a clone to a picture in five minutes, and `pip install .` alone took that long on eight busy threads.
We aimed at half. **We got a third off the wait and a quarter off the work**, which is enough for the five minutes on four cores.
[the first figures](the-first-figures.md#from-a-clone-to-the-picture) has the runs.

## Where it went
A wrapper round `rustc` noted each crate's CPU time, in a build of 1,320 CPU seconds and 210 s on ten jobs.

| | CPU seconds | |
|---|---|---|
| The thin LTO at the end | 567 | It optimises everything a second time. The wheel and the program each paid for it |
| `solve`, before that | 151 | One codegen unit took 99 s, and the last 60 of them nothing else could run |
| Our other crates | 170 | |
| Some 340 libraries | 340 | `zarrs` and `object_store` lead, and then the tail is long |
| C: zstd, METIS, mimalloc and others | 90 | |

## Profiles
Builds of the program, four at a time on eight cores each, after the first two changes to `solve` below. Single runs.

| Profile | Seconds | CPU seconds |
|---|---|---|
| As it was: thin LTO, and line tables for our crates | 227 | 1,602 |
| No line tables | 220 | 1,524 |
| And cold crates, `node` and `job` optimised for size | 216 | 1,468 |
| No line tables, and no LTO across crates | 229 | 1,440 |
| And one codegen unit for each crate but `solve` | 201 | 1,317 |
| And cold crates lightly optimised | 201 | 1,274 |
| And `node` optimised for size | 187 | 1,224 |

We took the last but one, with a shorter list of cold crates, and with `node` in eight units so that nothing waits for it (cda8d06, a516928).
The last we left: `node` carries every packet, and we had no quiet machine on which to show that it loses nothing.
The wheel now shares all but four crates with the program, so after `make` it takes 40 s, where it took 136.

**We had believed that the solver needs LTO**, having [once seen it 2.3 times slower without](the-time-of-make-test.md). It does not. Under callgrind, five jobs
(a folder, a table, tiny tiles, an LZW GeoTIFF and a region graph) ran within about 2% of the same instructions, and twelve gave the same digests. Our guess is that the old trial used `lto = "off"`, which also
stops inlining between the units of one crate; Cargo's default does not. We did not compare the two profiles on a cluster.

## The solver's kernels
`perf` on the compiler showed a quarter of `solve`'s time in LLVM's `PromoteMemToReg`, whose time grows with the square of a function's size. The pass has
13 copies for known shapes, all inlined into one function of 158,000 lines and 15,000 local variables, and there are twelve such functions.

| Change | Why |
|---|---|
| Whether the penalty is Potts is a const generic (3c80231) | As an argument it was a constant only *after* the code for tables had been expanded in all 13 |
| Dispatch by instruction set is a method of the closure (f3c3859) | rustc puts a generic function into its own module's unit, so all kernels were in one. A method goes with its type |
| Each copy of the pass is a function of its own (a4f935e) | `solve` fell from 277 to 220 CPU seconds and from 231 to 128 s on a loaded host, with the same instruction counts |

Two things did not help. Plain `#[inline]` on the portable vectors gave 239 against 248. Level 2 for `solve` gave 170, but we would not risk its speed.

An `async fn` is compiled where it is awaited. `Node::start` was one, though it awaited nothing, and so the whole HTTP server was compiled a second time in `cli`.

## Fewer copies
The crate, now `grid-labeling`, had grown to 287 CPU seconds. It takes 126 since three changes, which we measured only together (one run each, side by side):

- Copies for known shapes are made only for AVX2, AVX-512 and NEON, and most of them only for 16-bit words.
- The rounding's 18 copies lay in one function, as the pass's once did. Each has its own now.
- A table's general message is a call, where it was expanded in every caller.

No bit changed, and neither did the time of the mosaic or of a job with `never_beside` in 32-bit words. An x86 processor without AVX2 is probably slower; we did not measure that.

## What is left
`solve` is still a fifth of the build, and two fifths of its code are the plain and portable copies, which no recent x86 processor runs. They are what the fast ones are tested against,
so they stay. On two cores the build takes about eight minutes, by arithmetic. Only a published wheel would end that.
