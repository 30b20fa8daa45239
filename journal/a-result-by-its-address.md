# A result by its address
<!-- For its users: How does a GIS open a cluster's result without a copy of it? -->

**The problem.** The API served bare labels, and the page downloaded an array without coordinates.

| Option | Verdict |
|---|---|
| Tiles for web maps | They must be in Web Mercator, and the engine has no projections |
| A COG that a node writes first | Minutes and gigabytes for one look |
| **A GeoTIFF that is never made whole** | Without compression each block's place is known, so any range can be made from the tiles under it. Its tables of offsets are computed too. It costs a byte a pixel on the wire |

Ranges are refused until the job is done, since two of them could be of different rounds. The token goes in a header: in the address it would end up in project files and logs. It was tried with GDAL, through rasterio, and not with QGIS itself.

**The classes' shares** in a summary are counted by the client, on at most 512 tiles. Counts in the tiles' sums would be exact, but every job would carry up to 256 more numbers for each tile.

**`--require-converged`** is off by default, since the contract lets a stalled job write OUT. With it the answer is still kept, under another name or in the cluster.
