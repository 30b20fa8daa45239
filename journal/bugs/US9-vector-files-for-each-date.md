# US9. A series refused a vector file for each date

**Found by** a tester who worked as a mapping team.

**How it showed.** `--pins 'fixes/{date}.gpkg'` was refused as missing. A tile index for each date's guide was "not a TIFF file", as was one given to `rasterize --like`.

**Cause.** The package opened names before `{date}` was filled in, split `NAME=FILE` by a rule of its own, and converted only the last guide.

**Fix.** It asks the engine's `by_date` which file each date has, and converts each of those. The alias `--pin` was passed over in the same way, and now takes a vector file too.

**Tests.** In `tests/python/test_outlines_of_jobs.py`: `test_pins_and_an_area_hold_by_name_and_place_on_every_date` and `test_polygons_are_drawn_like_a_tile_index`.

**Cost.** None.
