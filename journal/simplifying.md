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
