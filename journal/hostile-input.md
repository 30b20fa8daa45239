# Hostile input
<!-- Data in and out: How to keep a few kilobytes from taking gigabytes, and to tell `chmod` from a write -->

**The problem.** Trials from outside took a node to 3.1 GiB with 23 KB of nested VRTs, and to 1 GiB with one Zarr chunk. Admission bounds what a job's tiles use,
but a model is parsed before there is anything to admit, and decompressors believed the compressed bytes. We wrote 22 such inputs (`tests/test_hostile_input.py`).
Under `--memory 128MiB`, 9374bb4 goes past the limit on all of them, by up to 5,950 MiB.

## Options

| | For | Against |
|---|---|---|
| A limit on each kind of file | Simple | Limits multiply: nested VRTs, sixteen checking threads and several users each stay within theirs |
| An allocator that counts | It misses nothing | Rust cannot unwind out of an allocator, so it could only end the process, and a node must live |
| Parsing in a child process under an rlimit | It misses nothing | It does not cover decoding inside a job, nor Python's arrays, and every node must open the model itself anyway |
| **One allowance for the process, reserved before allocating** | Files, threads and users are bounded together | Each place where bytes enter must pay. There are few |

Only the last was built. `io::memory` holds a quarter of `--memory`, and three rules cover the rasters.

1. *Text pays for its tree.* `Place::text` reserves the file's length before reading it, and then a worst case for each `[`, `{`, `,`, `:`, `<` and `=`.
   A flat multiple of the length would have had to be 100, which refuses ordinary files.
2. *A TIFF's parser pays for each byte that it reads.* It holds nothing else, so tags that all point at the same megabyte need no rule of their own.
3. *Nothing decodes beyond its declared size*, and admission counts the declared size. Our bounded decompressors are registered in place of those of `zarrs`, so they serve inside shards too.

Graphs keep their own budget, since a graph that is read whole may use all of the memory. It had missed that every tile which a region touches gets a copy of it,
that features which one chunk lacks are made up as zeros, and that one stored table becomes a table for each combination of label counts.

**A wrong guess.** We took the UAI factor over 50,000 variables for a fault of the parser. The parser was fine: the memory went into one copy of the scope for each tile,
and for marginals into 50,000 clusters of up to 50,000 variables. No entry of a table depends on a variable with one label, so the reader now leaves those out of scopes.
That changes the messages, though not the problem, for UAI models that have such variables.

**What is left.** The allowance is shared, so one user's open files can make another's wait two seconds and be refused. The solvers' own figures for admission are trusted.

## `chmod` is no change

An open file was "changed" as soon as its change time moved, which `chmod` and `ln` also do. To ignore the change time would miss a write whose modification time was set back,
which a test demands. To forgive it only when the mode or the link count differs would still fail a job for a `chmod` to the same mode, and would hide a write behind a real one.
So each open file has an inotify watch, which is asked only when the change time has moved. Where there is no watch, the mode, owner or link count must explain it.
On a network file system, a write from another machine that also restores the length and the time is noticed only by the tiles' own hashes.
