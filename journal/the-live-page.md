# The live page
<!-- For its users: How to pan over 40 gigapixels that lie on other machines -->

**The problem.** Show the map of a saved round, to pan and zoom, from any node, when the result is 40 GB in 611,524
tiles on other machines. And work offline, from a plain `cargo build`.

## A view from afar
| Option | Cost of the first view of the main job | |
|---|---|---|
| Read every tile in view | 2.4 GB through one node | Out of the question |
| Keep a pyramid of overviews with each saved round | Nothing, but every round of every job pays for a page that nobody may open | No |
| **Sample: one picture reads at most 32 x 32 tiles** | 4 MB for each of a few pictures | Chosen |

These are arithmetic; only the last was built. Its price is that from afar a picture has 32 x 32 squares, each the colour
of one pixel. A sample invents no class, which an average would.

A node sends one byte a dot and the browser colours it, so the server needs no image format, and the gap is the same
request with another layer. For that a tile's output gained four bytes: the gap inside it.

## Libraries
Leaflet and uPlot, 200 KB together, are committed as they come. The notes on the ecosystem advised OpenLayers because it
reads COGs, but a running job has no COG, and it would have brought a bundler into every build.

## What the screenshots showed that the tests did not
The figures wrapped onto a second line at 1,500 pixels, and the page asked once a second for the map of a job that can
never have one.
