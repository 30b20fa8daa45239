# V1. An update ignored the pins of a Zarr whose chunks had one size and time

**Found by** a tester of updates and vector files.

**How it showed.** Uncompressed pins came out of a tar archive. `--update` said `converged`, and applied none.

**The cause.** Of blocks with equal stamps only one is read. A TIFF's stamp is a hash of the block, but a Zarr's is only its file's version.

**The fix.** A chunk's stamp as a block includes its place, so no chunk stands for another.

**Test.** `test_an_update_applies_pins_whose_chunks_have_one_size_and_time`.

**Cost.** Every stored chunk of such pins is read.
