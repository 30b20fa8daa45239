# The engine's fingerprint
<!-- The cluster: How a half-upgraded cluster gives the answer of one build, and not of neither -->

**The problem.** Two nodes of 543535b and two of 9374bb4 labeled one mosaic together, and the labels depended on `--shards`. Nothing named the solver's version, no test
pinned a digest, and the wire version had stayed at 3 while four fields were added. A second leak was of the same kind: a border's *compressed* length decided how many
labels it listed, so another release of zstd could change the bound.

## What names an engine
| Option | Why not, or why |
|---|---|
| A number that we raise by hand, guarded by golden digests | The wire version was such a number, and nobody raised it. Golden jobs see only the paths that they take |
| A hash of the golden digests | The same blind spots, with no way to mend one by hand |
| A hash of the executable | The wheel and the program would be two engines, and so would two compilers. A fix to the transport would stop every running job |
| **A hash of the sources and locked libraries below `job`** | Chosen. It cannot miss a change of ours or of a library. The price is that a changed comment makes a new engine |

The compiler is left out. Rust does not reorder or fuse floating-point operations, and our `exp` and `ln` are our own. The golden digests would show it if that ever failed.

## Where the pin lives
The first plan gave the protocol a new rule: engines in profiles and submissions, a filter in placement, another in lending, and a reason to resign. None of it was needed.
A node that cannot *read* a job's input already reports that, gets none of its shards, borrows none of its tiles, and gives up the lead if it has it. So the fingerprint is a
field of the job's spec, and another engine's job is simply unreadable. The protocol gained no line; a profile carries the fingerprint only so that people can see it.

The job is pinned to the *client's* engine, not to that of the node which happens to take the request. A client surveys a model, and rounds it if it is uploaded, so an old client
with new nodes would also give the answer of neither. Ray makes the same demand of its clients.

A job with no node of its engine **pauses** rather than fails. A leader that has just come back from a power cut cannot know that no old node will follow, and a pause can be undone.

## What is weak
One leader commits every job's rounds, and needs the job's program for that. While jobs of two engines run, the lead changes hands every 12 s or more, and each job stands still in the other's turn.

## How it is tested
A second engine is the same executable with the fingerprint's text replaced, so the product has no switch for tests. `tests/test_golden.py` pins the reports and the output of all six programs.
A unit test runs a corner of a huge model at two levels of compression, and compares the borders once decompressed. It fails on 9374bb4.

## Later: tokens, not text
A changed comment stranded every running job, and so did the number of a patch release. The hash now covers the sources' tokens, without doc comments and modules of tests, and leaves out the release's number and the crate `publish`. It takes 0.4 s.
It would be tempting to leave out `store` and the writers of rasters too. But a fix in `store` can change which bytes a job reads, and the writers share a crate with the readers, so nothing would notice if a program came to call them.

## Later still: the store, and the tests
A job of an hour should outlive a fix to how a store is reached, and most security updates are to its libraries for TLS and HTTP. So `store` and all that only it uses are left out after all. It delivers the bytes of a pinned version, and what they mean is decided above it.
Also left out are three modules of `job` that only look at results or rights, the files of unit tests, their libraries, and the lines of the workspace's manifest about other crates. Before, a new crate or a new test made a new engine.

The writers of rasters stay in. No program calls them, but the pieces of one map are painted on many nodes, and those must agree on every byte.
