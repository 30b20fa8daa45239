# Typed bindings
<!-- Checking and measuring: How one struct became both a flag and a keyword, and why that added code -->

[At first](python-runs-the-commands.md) Python built a command line, ran the command on a thread, and parsed the lines that it printed.
That gave the program's bits cheaply, but it showed. Errors went through two regular expressions, a command found its host in a
thread-local variable, and a warning reached Python only as a log line that nobody saw. A result could not be saved, since all that came back was text.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| A `#[pyclass]` or a long signature for each job | Some forty options would be declared a second time, and their rules too |
| Make keywords from clap's description of the flags | Still a command line, only built in Rust |
| **One struct derives both `clap::Args` and `Deserialize`** | A field is the flag and the keyword, and its type is the check |

`JobOptions::run` is now an ordinary function. It takes a `Frontend`, which is told the events and may interrupt, and it returns an `Outcome` or a `Failure`.
The program's frontend prints, and Python's sends to a channel. The rules such as "`--name` needs `--cluster`" moved from clap's attributes into one function that both call.

Serde's `flatten` does not work together with `deny_unknown_fields`, and it loses the name of a field that is wrong. So each group of options takes the
keywords that clap says are its own, and what is left over is the unknown keyword. JSON has no NaN, and `tolerance=nan` would have become the default in silence. It is refused.

## What we did not get
**It did not delete code.** We expected that it would. The host, the thread-local variable, the building of flags and the regular expressions went, but a typed
call for each of a cluster's eight requests is longer than one function that passes words. The commands grew from 3,612 to about 3,950 lines and the native part from 272 to 485, of which
saving a result and the operator's lifetime are about a hundred. The first entry was right that running the commands is the shortest design.

**Messages are still respelled.** About 35 of them, in eight crates, name an option by its flag, and some come from other machines. We could have worded them all neutrally,
but most users meet them in a shell, where `--scores` is the clearer advice. So one function in Rust turns the flags of the three jobs, as clap lists them, into keywords.

The `TypedDict`s that editors read are still written by hand. A test holds them to `--help`, and `stubtest` holds the native module's stub to the module.

## Saving a result
A result could keep its job alive and fetch from it again, but a loop over a thousand scenes would then hold a thousand pools of threads. So it keeps only its values and
the plain description of its model, and `save` paints the raster from those with the engine's own writer. A test checks that the GeoTIFF has the same bytes as with `output=`.

## A limit that Python's jobs kept only by luck
`test_ten_times_the_memory` failed once in the whole suite: the process grew by 137 MiB under `memory="128MiB"`. Run 24 times side by side, it grew by 112 to 125. The program
tells its allocator to give freed memory back at once under a tight limit, but a job in Python never did, since "a host's memory is its own affair". That was a wrong thought: the allocator
serves only our own code. Fewer arenas or a lower threshold in the C library changed nothing. With the program's setting the growth is 78 to 82 MiB.
