# The simplifying pass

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
