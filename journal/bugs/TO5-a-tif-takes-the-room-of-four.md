# TO5. A `.tif` takes the room of four while it is written, not three

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/test_open_operating.py`.

- **Kind:** other promise. **Promise:** 688, outputs.md.
- **Steps:** write `map.tif` twice, limit its disk to 3.5 times one version, and write it again.
- **Expected:** exit 0, as for a `.zarr` or a `.vrt`. **Came:** exit 1, "No space left on device", after the whole job. It fails at 3.2, 3.5 and 3.8 times, and works at 4.0.
- **How often:** always.
- **Cause:** `raster/src/write/cog.rs` spools all blocks on OUT's disk, and keeps the spool until the final file is whole.
- **Proposed fix:** punch holes in the spool as its blocks are copied (`fallocate`), or spool under `TMPDIR`.
