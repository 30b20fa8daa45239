# Storing a network's output, and lazy arrays
<!-- For its users: Why a network and a lazy array are computed once, into a store -->

**The problem.** The team's network could be connected only by storing its float logits, 14 TB for the full survey. A Dask array was loaded whole: 5.8 GB for a lazy 2.9 GB
under a limit of 512 MiB. Both have one cause. The engine reads a tile's scores several times, on any node, and promises the same bits each time. Neither a network nor a lazy
computation promises that.

## Options
| Option | Why not, or why |
|---|---|
| The engine calls back into Python for each tile | Nothing is stored. But a replay on another processor gives other floats, the solver's threads queue for the interpreter's lock, and a cluster's nodes have no interpreter |
| **Compute once into a store, and let the job pin that** | Chosen, for both. It costs disk: bytes for a network, and the array's own type for a lazy array, since its bits must be those of a file |

Only the chosen one was built.

## Who reads and writes
The obvious tools were rasterio and zarr-python. With them `predict` would read other formats, and take other credentials, than the `label` call on the next line, and zarr-python
has no write that fails if the chunk exists. So the package lends the engine's own reader and a write-once folder, which is a hard link on a disk and a conditional PUT in a store.
It gained no dependency.

The array's metadata is written last. A missing chunk is legal in Zarr and reads as zeros, so an unfinished array with metadata would have been labeled in silence.

## What it cannot do
We thought of running one finished window again on resuming, to notice a changed network. No threshold separates a retrained network from a noisy one, so the guide says to name a new output,
and a call on a finished output logs a warning.

## Ray
Windows are tasks rather than calls to actors, since Ray then retries them and scales the cluster by itself. Each worker process keeps its loaded network between tasks.

`benches/predict_on_ray.py` ran `unet.onnx` over 32768 x 32768 pixels on four Ray nodes of seven CPUs, all on one 32-core machine. Three runs took 1.10, 1.02 and 1.11 times
the bare inference of the same windows (63 s), and no worker held more than 0.40 GiB. With a node killed and the call interrupted and repeated, none of some 1,230 finished chunks changed.
The halo itself is the larger cost: a window of 640 has 1.56 times the pixels of the 512 that are kept.
