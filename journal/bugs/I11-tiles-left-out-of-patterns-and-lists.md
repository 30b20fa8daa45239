# Two stars in a pattern, and a # in a list, left tiles out

**Found by.** A tester of inputs.

**How it showed.** `'tiles/**/*.tif'` gave a map of only the tiles that were exactly one folder down. A list lost its file `#1.tif`.

**Cause.** A pattern was matched one part at a time, so `**` was a `*`. Any line that began with `#` was a comment.

**Fix.** `**` stands for any number of folders that are not hidden. A line is no comment if a GeoTIFF has that very name.

**Test.** The last two tests in `tests/maps/test_files_of_a_mosaic.py`.

**Cost.** One lookup for each comment that ends in `.tif`.
