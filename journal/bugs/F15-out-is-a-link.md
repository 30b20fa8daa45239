# F15. OUT as a symbolic link

**How it showed.** A `.vrt` behind a link was replaced by one that GDAL could not read, and late writers were not fenced off.

**Cause.** Only the last rename followed the link. Pieces, sidecars and the search for other writers went by the link's name.

**Fix.** The link is resolved once, when the output is claimed. A `.tif`'s `.aux.xml` gets a link beside the link, where GDAL looks.

**Test.** `tests/maps/test_users_files.py`, `tests/maps/test_overtaken_writers.py`.

**Cost.** A link to a file with another format's ending is refused.
