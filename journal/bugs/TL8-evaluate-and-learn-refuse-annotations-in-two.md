# TL8. `evaluate` and `learn` refuse annotations in two zones, and ask for the flag that was given

**Found by** a tester of the clients. It is open. Its test, which is expected to fail, is in `tests/python/test_open_doors.py`.

- **Kind:** other promise.
- **Promises:** 623 and 626.
- **Steps:** tiles of annotations lie in two UTM zones. `seamline evaluate map.tif 'truth/*.tif' --like map.tif`, or `learn scores.tif --annotations 'truth/*.tif' --like map.tif`.
- **Expected:** they are resampled, as `label --pins` does with the same files. **Came:** exit code 2, "it is on a different grid ...; give --like RASTER". A map in such tiles is refused by `evaluate` too.
- **How often:** every time (3 runs).
- **Cause:** `evaluate` in `crates/job/src/evaluate.rs` and `SceneFiles::of_mosaic` in `crates/raster/src/scenes.rs` call `ImageFile::named`, which describes a mosaic on its own grid before it is placed.
- **Proposed fix:** describe them through the placing, as `Target::describe_codes` does.
