# The outline of a job
<!-- Data in and out: How the Python package learns a job's grid and classes before the job can be described -->

The engine reads no vector files, so the Python package draws them into rasters first. For that it needs the job's grid and the codes of its classes. Up to 0.6.0 it worked those out by itself, from the first operand and a few flags. Each flag that the engine gained made that copy wrong in a new way: `--bands` swapped classes (US14), a series with `--crs` lost ground (US1), and `{date}` was opened as it stood (US9).

| Option | Why it lost or won |
|---|---|
| Teach the package each flag | It mends three bugs and keeps their cause |
| Describe the whole job without its overlays, and draw on that | A description lists every file of the raster and samples its values. The area of interest is what lets it skip the far files, and that is not drawn yet. A small county of a huge store would pay for the whole store |
| Have the engine call back into Python while it describes | Descriptions are also made on nodes and in the plain program, where there is no Python |
| **Ask the engine for an outline** | It takes the job's own options, parsed by the job's own parser, and goes through the same `Placing`, `shared_grid` and `with_bands`. It pins only the first pixel |

No option was timed: the second was ruled out by what it lists, and the others differ in no request.

`job::Outline` gives the grid, the classes and a folder's scenes, and `by_date` each date's files. The package asks only when it has something to draw. It passes on all keywords and picks none, so a new flag reaches the outline without a change in Python.

The outline still orders the sources of names by itself: a legend, then the weights' legend, then the bands. So there is a second guard. Every drawn raster records its names, and the description refuses one that contradicts the job.

This deleted the package's own numbering of bands, its reader of a legend in weights, its rule for `NAME=FILE`, its search for a scene's files and its lists of vector endings.
