# Reading model folders, and writing results
<!-- Data in and out: How to read a tile of a file that is larger than memory -->

**The problem.** A folder may be far larger than memory, and hundreds of nodes each want a few tiles of it. A tile is
not contiguous: it is 256 runs of 92 KB, and the solver asks for it in patches as narrow as 16 pixels. Each byte should
come off the disk at most 1.5 times, a file that changes must be named, and no file may crash the reader.

Figures are from one thread of a shared, busy host with a virtual disk, and 180 labels.

## Positioned reads or a mapping

A throwaway C loop copied a cached 768 x 768 file in patches of 16 x 128 pixels. In ns a pixel, the median of three:

| File written by | `pread` | `mmap` | `mmap`, dropping the pages after each patch |
|---|---|---|---|
| NumPy, in one write | 44 | 31 | 36 |
| `seamline export`, a row at a time | 56 | 52 | 69 |

A mapping that stays counts as resident memory. One that is dropped gains 8 ns on one file and loses 12 on the other.
And a mapped file that is truncated kills the process, with every other job on that node. We use `pread`, and int16
scores go straight into the patch. With the strengths, that is 65 ns a pixel for a whole tile and 69 for 16 x 256,
where `dd` takes 57. Narrow patches pay three system calls a row: 118 ns for 16 x 16 and 149 for 256 x 16.
(`cargo run --release -p seamline-io --example read_speed -- FOLDER`)

## A cold cache

What follows a row of a tile in the file belongs to other tiles, so the kernel's read-ahead is waste. Bytes fetched for
one tile, over its own bytes (`crates/io/tests/io/cold_cache.rs`):

| Patches | 16 x 256 | 256 x 16 | 16 x 16 |
|---|---|---|---|
| Default read-ahead | 1.07 | 1.28 | 3.99 |
| `POSIX_FADV_RANDOM` | 1.07 | 1.07 | 1.07 |

We had expected the wide patches to be the worst, and they did not trigger read-ahead at all.

Without read-ahead each row waits for the disk in turn. So rows are read with `RWF_NOWAIT`, and at the first miss all
the rest of the patch is requested at once. A cached patch pays nothing for that. A whole job on a 3 GB folder, with the
solver as it first ran, twice each (`benches/cold_files.py` is the rerunnable form of the last line):

| | Seconds | Bytes fetched |
|---|---|---|
| `dd` of the scores, cold | 4.6, 5.2 | 1.00 |
| The job, cached | 11.2, 10.8 | 0.01 |
| Cold, a row at a time | 21.7, 18.3 | 1.01 |
| **Cold, a patch at a time** | **14.2, 14.2** | 1.01 |
| The same, with the file evicted every second (one run) | 14.7 | 1.25 |

The last line stands in for a file larger than memory. The extra quarter is what the solver reads twice.

That still left a cold job at 1.87 times the solving time in the benchmark, against a bar of 2, and a faster solver
would make it worse: reading and solving took turns. So the solver now says which tile it is about to load
(`Grid::expect`), and the disk works on the later patches while the first are processed. With a later solver, in seconds:

| Cached | Cold, no hint | **Cold, this tile announced** | Cold, this tile and the next |
|---|---|---|---|
| 7.2, 6.9, 7.0 | 11.4, 9.8, 9.8 | **9.5, 8.4, 7.7** | 8.7, 8.2, 7.5 |

The next tile gains a little more, but it is a guess: on a cluster that tile may be another machine's. We left it out.
Hints start only once a read has missed the cache, so a cached file pays nothing.
The benchmark (3.4 GB, three fresh seeds) then gave 1.50, 1.34 and 1.52 times, with each byte fetched 1.2 times.

## Check once, open cheaply

The solver must know the greatest strength before it starts, which takes a pass over `right.npy` and `down.npy`. That
is 1% of an ordinary folder: 3 ms a megapixel, or 1.1 GB of a 100 GB folder. On 400 nodes it would be four times the
model itself. So `Model::describe` does it once, and its result travels with the job. Every int16 is a valid score, so
scores are scanned only if they have another type, or if fractions call for a scale.

## A file that changes

- While it is open: size, modification time and change time are compared after every patch. The change time cannot be
  set back. It also moves on `chmod` or a new hard link, which then stops a job that could have gone on. We accept that.
- Between the description and an opening: size, modification time and a digest of 16 pages. The change time is no use
  here, since copies on different machines differ in it. So **copies must keep their modification time** (`cp -p`).
  A digest of everything would have to be made by every node.
- This misses an edit outside those pages, made while the node had the file closed, whose time was then set back. Only
  the digest that a tile keeps of its own input can catch that one.

## Fractions

Users have float logits, so to refuse them would be unkind, and to round them silently would make the proof one of
another model. Floats that are whole are taken exactly. Otherwise scores and strengths are multiplied by the least power
of two that gives their largest values 256 steps, as far as the contract's ranges allow. Reports are in the user's units
and state the `quantum`. If fewer than 16 steps would be left, the model is refused.

## Hostile headers

npyz parses headers. From reading it: it allocates whatever length a header claims, multiplies the dimensions
unchecked, and hands the text to a recursive parser. We bound the length and the brackets before it sees them, and do
our own arithmetic. The mutation fuzzer (`crates/io/tests/io/fuzz.rs`) then found nothing in 10 million folders, of which 954,387
were accepted and read, nor in 10 million names of mosaics. Its own first version was too blunt, and failed its check
that enough input gets past the parser (1.4% of names did). Swapping numbers for ones near powers of two mended that.

## Whole or not at all

The usual way is a temporary name, with a signal handler to remove it. A kill would then leave up to 40 GB behind. We
write to a file that has no name (`O_TMPFILE`), sync it, link it and rename it, so there is nothing to clean up. The
file is made before the job starts, which is also the test that the output can be written. Where a file system cannot
link such a file, as NFS cannot, it is copied at the end, and only a kill during that copy leaves a file behind.

## The next tile after all
On machines of one core a cold job took 2.9 times the larger of reading and solving. As we read the code, the hint could not overlap much: `fadvise` returns when the
disk's queue has taken the last row, which for a tile is when nearly all have been read, and the disk then idles through the sweeps. Round 0's strips, 256 small reads
each, were not announced ahead at all. Now the runtime, which knows the next tile, names it (`Program::expect`), and a thread of its own makes the requests (8b1f5cd).
On one core of a server with a quicker disk that gave 1.49 to 1.71 times for 1.58 to 1.81. It was not run on the machines that missed, so the diagnosis is unconfirmed.

## What a cold read costs the processor
On one core, reading and solving cannot overlap where both need it. One thread on 1.7 GB took 2.7 core-seconds cold, 2.0 cached, and 1.5 as a formula. `perf` gave the kernel's copy 15%, the filling of the cache
about as much, and finding its pages 7%. Our own digest was 2.6%, so there was nothing of ours to cut. A throwaway C loop then read the file in the solver's order, three times each way:

| | Core-seconds | Seconds |
|---|---|---|
| **As now: announce a tile, then `pread`** | 0.76, 0.68, 0.71 | 1.1, 1.2, 1.1 |
| With `POSIX_FADV_NOREUSE` | 0.95, 0.75, 0.90 | 1.2, 1.2, 1.1 |
| Dropping each tile from the cache afterwards | 0.80, 1.03, 0.93 | 1.4, 1.4, 1.4 |
| `O_DIRECT` into one buffer for a tile, a row at a time | 0.64, 0.59, 0.62 | 2.2, 2.2, 2.2 |

We had expected much more of `O_DIRECT`. It would save 4% of the job, for 23 MB a thread, a queue of requests of our own, and no cache in later rounds. We changed nothing.
