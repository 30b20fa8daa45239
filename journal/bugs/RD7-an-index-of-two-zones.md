# RD7. A tile index lost a whole zone

**Found by** a tester of formats and stores, and as US2 by a tester of a mapping team's work.

**How it showed.** Wrong answer. With `--like`, an index that plain `gdaltindex` had made of two UTM zones gave a map without the second zone, with exit code 0.

**Cause.** `gdaltindex` writes each footprint in its file's own CRS, and states the first file's for all. `keep_near` dropped the files whose footprints lay far from the grid, without opening them.

**Fix.** An index's footprints count only if it is in EPSG:4326. A footprint in metres cannot pass for one in degrees, so there the mistake shows in each feature by itself. In any projected CRS it cannot be seen, and all files are opened. Opening a sample of the dropped files was rejected: it would miss one odd file among many.

**Test.** `test_a_tile_index_over_several_crss_loses_no_file`.

**Cost.** A window of a projected index now reads the header of every file. `gdaltindex -t_srs EPSG:4326` avoids that.
