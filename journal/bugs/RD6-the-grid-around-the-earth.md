# RD6. The grid of --crs lost ground, or was not the smallest

**Found by** a tester of formats and stores, as RD6 and RD12.

**How it showed.** Wrong answer. A raster of all of Web Mercator lost its last 0.7 degrees. Tiles from 20 W to 180 E gave a map from -200 to 160, and a global set one from -360 to 0.

**Cause.** Each point of an outline was unwound near the raster's middle, so both edges of a whole turn fell on one side. Each file was unwound near the first file's corner.

**Fix.** An outline is followed from point to point. One that comes back a turn away lies around a pole, and then has every longitude and that pole, which the old points had missed too. The files' spans are cut at their widest gap. Their own longitudes stay if they give a stretch as short, so data from 0 to 360 degrees stays there. To cut at the widest gap between single points would not do: a whole turn has such a gap too.

**Test.** The three `test_the_grid_of_a_crs_*`.

**Cost.** None in speed. Such maps have another grid now, so an old one cannot be updated.
