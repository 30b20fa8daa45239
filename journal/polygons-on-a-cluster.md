# Polygons on a cluster
<!-- Data in and out: How a cluster's nodes outline a map without a job, and how a folder of Parquet gets into a store -->

## The problem

[One process outlines](polygons-as-sums-of-corners.md) a pixel in 10 ns, so a country takes 22 core-hours. That page had planned for each node to write its own files, and to hand on only its unfinished patches.

## Who does what

| Option | Verdict |
|---|---|
| A seventh program, with tiles and rounds | Its 2 TB of output would pass through the logs, which exist to save what is dear to compute. A square takes under a second |
| The client reads the map and sends its runs | It needs no roots and no check of privacy. But reading is a fifth of the work, so five nodes like the client would be the limit |
| Nodes write their own files | It is the only one that scales to a thousand cores. A frozen node can then write into a folder that has been published, so it needs claims and a log, or a copy of every file |
| **Nodes read, trace and compress; the client joins the rims and appends** | Chosen. A node keeps and writes nothing, so no fault needs more than to ask another |

Only the last was built. Its limit is the client, which still compresses the patches that reach a square's rim. On 604 megapixels of `benches/polygons.py`'s map, in the `quick` profile on a loaded machine, it took 3.7 CPU seconds with a cluster and 10.6 without, of which about one starts Python. **So a cluster is at most about four times as fast as the client's own cores.** We had guessed that the client's link would be the limit, at fifty threads. The next step is to deal the joined patches to the nodes too.

**Two levels of joining.** The rule that cuts a patch of a million vertices depends on the order of the joins. So one process now joins as a cluster does: first within squares of 8 x 8 pieces, and then the squares. What a square leaves unfinished has the form of one large piece, so the same joiner serves both.

**The client is the last resort.** After three nodes it outlines a square itself, and says so at the end. That one rule covers nodes that may not read the map, a square with too many vertices for a node's memory, the edge of the world, and a cluster that dies altogether.

**A wrong guess:** that row groups could be appended as they come, with the same bytes. The `parquet` crate's reader loses some fields of the statistics that its writer writes, so the footers differed. Each row group now takes that way once, wherever it is made.

## A folder in a store

A store cannot rename a folder, and Parquet's readers take whatever files they find.

| Option | Verdict |
|---|---|
| One object, by a multipart upload | It is atomic. But a country's footer would have gigabytes, and the contract says a folder |
| The log of versions | It would keep and replace versions, but the installer knows folders only as Zarrs |
| **A notice under the name of the first file, which comes last** | Chosen. pyarrow refuses the folder until then |

The notice has a hash of the map's version and of the settings. Writers with the same hash write the same bytes, so a repeated command finishes the folder of a killed one, with no fence. The price is that nothing is replaced: the folder must be new.

## The program without Python

Hectares and GeoParquet's CRS need PROJ, and a second copy of those rules in Rust would give other answers. So the program that cargo builds finds an interpreter that has the package, and becomes its command.
