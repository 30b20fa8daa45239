# Features that get no pixel
<!-- Data in and out: What `rasterize` does with thin and hidden polygons -->

A pixel went to the last polygon over its centre. So a road 0.8 pixels wide and 300 long got no pixel, and neither did a building that was drawn before the land around it. Nothing said so.

| Case | Option | Verdict |
|---|---|---|
| Either | A warning | The map is still wrong |
| Thin | GDAL's `all_touched` for all | Every polygon would grow by half a pixel, at the borders that learning depends on |
| Thin | **`all_touched` only for a narrow polygon that covers no centre** | Lines and points get their pixels in the same way |
| Hidden | Always the smallest on top | It would bring back a mistake that a reviewer has drawn over |
| Hidden | **Refuse, with a switch for each meaning** | The file has two meanings |

Shapes are burnt by their indices, which shows at once which are visible. Only the others are burnt again, alone, since one under its own class has lost nothing.
Each part of a multipolygon counts by itself, or a dissolved layer would hide its losses. A thin road that covers a few centres still gets only those.

## What the map records
Its provenance named the temporary raster of the pins, so equal calls gave different bytes. So they did with any array, whose name is random. Python now tells the engine what to record in their place.
For polygons that is the file's name, and a digest of its shapes and classes. One of the file's bytes would miss a shapefile's `.dbf`, and edits that are still in a GeoPackage's log.
An array gets no digest, which would take a pass over it.
