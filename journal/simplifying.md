# The simplifying pass
<!-- Checking and measuring: What a second reading removed, and the bugs that it found -->

Every crate was read line by line, as by someone who must maintain it. No result changed by a bit.

## Jobs, the commands, Python and the page
9cceb55 takes 771 lines out and puts 752 back: this part was tangled rather than long. Labels, marginals, confidence maps, certificates, weights and
validation reports were compared before and after, and are the same bytes.

| Was | Is |
|---|---|
| Six modules for the kinds of model, side by side with the programs and the outputs. Scenes lay in two of them | `job::model`, with one module for each kind |
| Two sinks for arrays that differed in three lines, and a raster sink that was generic over three closures | One for arrays and one for rasters |
| Two validations, each with its own way to submit, follow, read and forget a job | One |
| `run`, which also claimed, filled and published the files | `Outputs`, with those three steps. It now also refuses a certificate that would overwrite an input |
| `Settings` for a job's settings and for a node's flags; two `of_round`s | `Settings` and `Options`; `of_round` and `standing` |

Left as it is: *piece* means a tile's part of a region graph, a part of an upload, and a file of a large result. All three are in the HTTP API.

Some eighty unusual calls from Python found more than the reading did. None gave a wrong answer, but NumPy's own scalars and an xarray `Dataset` ended in errors
that were not ours, messages spoke of `array://4cc56d86` and of temporary files, and a fetched result of a finished job said that it had not converged.
`seamline.ray` took Ray's nodes on one host for one machine, so on a laptop every job would have waited for three replicas for ever.

## `protocol`
This crate was short and dense, so the pass made it longer: 705 lines for 462 (9f73e3e, 534bab1). The check was the simulator, which
is exact: 63 seeds, replayed with every packet, task and disk operation, took the same course before and after.

| Was | Is |
|---|---|
| A runner of 414 lines that also loaded logs and kept its times | `runner`, `runner::log` and `timesheet` |
| Spilling inside scheduling; lost shards inside placement | `worker::spilling`, `leader::loss` |
| A fate's version as six numbers, read as `fate[2]` and `fate[5]`; five other tuples | Fields with names |
| A run's frontier, standing and slots looked up by hand in some twenty places | Three methods of `View` |
| Twice: cutting a log into an answer, putting tiles back in line. Thrice: the most shards, "may this node run the job" | Once each |
| `then_some(())?` as an `if`, and `inspect` as a statement | `if` |

We found no wrong answer by reading, but two faults of speed that no test could see: [stragglers](stragglers.md) and
[the full job](the-full-job.md) have them.

## Learning, and inference at a temperature
About 460 lines went and 500 came: nearly all of it moved. Reports, weights, beliefs and labels of eight jobs on grids and graphs are the same bytes as before.

| Was | Is |
|---|---|
| The graphs' learner borrowed six names from the scenes' learner, one under an alias, since `Shape` meant two things | `classes`, which both use, and `LossShape`; `config` and `layout` beside it |
| The classes' gradient, written once for rows of pixels and once for variables | `classes::Errors` |
| Three ways to add up a run, two to cut a vector into classes, two test drivers | One of each |
| All of `training` was public, and a method of `Marginals` served only its tests | Only `Nested` is; the method is in the tests |

Left as it is: the grids' and the graphs' `MarginalsConfig` have other keys and defaults, and a shared part could not refuse unknown keys.

**Memory that nobody counted.** A thread kept its last tile's sheet, up to 64 MiB, because fresh pages had once cost more than the passes over them. Admission
counts a workspace only while its job runs, so the next job could be admitted into memory that was not there. The blocks of a weighted image, up to 36 MiB,
stayed likewise. Both now go when their tile is done. We thought that the allocator would make this free, and it cost 8% of a round of learning. Making
the cells as they are loaded, and no longer copying each state once more, brought that to about 2%, which is within the noise of the busy host that we measured on.

## `node`
Little here was dead; most of what went was said twice.

| Was | Is |
|---|---|
| Two semaphores, a map of semaphores and two locks that limited clients, each in its own way | One `Quota` |
| Three handlers that each drove the reading of tiles, one of them on the thread that serves the sockets | One `Decoder` |
| Five sinks that each guessed the size of an output | The figure that admission uses |
| A `Service` that acted for nobody until it was copied | One for each request, with its user |
| Two ways to replace a file durably, two to make a request's key, two to read the time | One of each |
| A driver that took the function which opens programs, and was only ever given one | It calls it |

## `regions`
dfbca21 takes 556 lines out and puts 661 back: the crate was dense rather than long. The check was 51 jobs of all three goals, on competition models,
made-up ones and large maps, whose reports, files and admission figures are the same bytes before and after. Three such jobs execute the same number of
instructions to within 0.4%, by cachegrind.

| Was | Is |
|---|---|
| Nesterov's momentum, once for annealing and once for marginals; two decoders of borders; two ways to fail | One of each |
| The factor at a port, "has a rest" and "the tile's own regions", each spelled out in six to a dozen places | `Net::factor_of`, `has_rest`, `Piece::own_regions` |
| The search over labelings borrowed a function from the labeling job above it | It is in `scores` |
| The worst tile was ranked and merged in every tally, and nobody read it | Two numbers that a tile keeps for itself |
| A `Round` that was a tile, `Terms` beside an unrelated `Term`, `span` for two things | `Tile`, two arguments, `ends` |
| Five tuples and arrays that were read by position, such as `[splits, ..]` and `ghost.2` | Fields with names |
| The order of elimination was chosen inside the marginals' `Program` | `marginals::packing` |

## Tests, tools and benchmarks
There was no dead helper, and we found no test that cannot fail. ad66905 takes 131 lines out and puts 109 back: five ways to demand that a command
succeed, five to spell its command line and five to run a job are now `jobs.succeed`, `jobs.command` and `jobs.solve`.

**The test of the architecture held less than the page said.** It checked which crates depend on which, and that the pure ones deny two lints. Those lints
name single types, so `std::fs::read`, a `TcpListener` or an `#[allow]` would have passed, and nothing at all held `job`, `io` or `sim` to their rows. No
crate had strayed. The test now reads the code for whole modules of `std`, the dependencies for socket libraries, and the page's own table for its order.

## `io` and `raster`
3615898 takes 369 lines out and puts 348 back, some 30 of them for scenes on a web server. Labels, weights, certificates and exported graphs are the same bytes.

| Was | Is |
|---|---|
| Two `Annotated` scenes, for arrays and for rasters, that each forwarded `Image` | One, of any two images |
| Twice: writing a `.npz`, finding a folder's full path, the message for a changed input. Thrice: "is it a float?" | Once each |
| Eight impls of `Value`; a trait `Offsets` with one method and one user | One line; part of `Decoder::in_place` |
| The page cache's hints inside `blob` | `blob::cache` |
| GeoTIFFs and pictures each built their own header; Zarr found, placed and read an array in one module | `read::file`; `zarr::{find, georef}` (5991856, 97b0dd4) |

Left as it is: three parsers of formulas (`mosaic:`, `scenes:`, `regions:`), which share their shape and hardly a line.
The wrong answers that we found are in [reading what GDAL reads](reading-what-gdal-reads.md). Most came from trying files, not from reading code.

## The model and the grid solver
882225a, f9163c6 and a7079e1. The digests of eleven scenes were the same before and after.

| Was | Is |
|---|---|
| Six programs that wrapped another, each passing on three to seven methods by hand. Three of them dropped `expect` | `model::Wrapper`: each writes only what it changes (149 lines out, 127 in). A lint fails if `Program` gains a method that it does not pass on |
| Three ways to find a tile's inbox; in labeling and in marginals, the same checks of a model, the same assembly of tiles and the same error | `inbox`, `Tiling::of`, `Tiling::assemble`, `InputError::changed_near` |
| A tile's limits on memory, state and borders, between the steps of its round | `solve::limits` |
| One loop of 65 lines and four closures that swept, looked, widened and cut | `settle::Work`, with a method for each |
| *Link* for a pixel's edge, though it is a word of region graphs; a second `Rect::grown`; a gain that nobody read | *Arm*; gone; gone |

Marginals now read ahead as labeling does. Learning does not: it cannot know which tiles have annotations before it reads them, and it never reads the features of the others.
