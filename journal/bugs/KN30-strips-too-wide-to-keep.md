# KN30. Strips that were too wide to keep were read again for each tile

**Found by** the developer who made [tiles run by rows](../tiles-in-the-order-of-their-files.md), by arithmetic.

**How it showed.** A file in strips with 180 classes and over about 90,000 columns could not be solved in practice. With less scratch space, a narrower file did the same.

**Cause.** A strip was one block, which waited whole in the scratch space. Once a row of tiles exceeded that space, its strips pushed each other out, and each tile fetched and decoded all of them again.

**Fix.** A process that cannot keep two rows of tiles cuts the strips into *slices* of columns, which are its blocks (`raster::read::tiff::slices`). Their width follows from its scratch space when it opens the raster, so nothing is stored about them. A slice of a row without compression is fetched by itself, in a request of up to 4 MiB. A compressed strip is fetched and decoded once for each slice.

A file on a disk whose decoded strips take over 8 GiB now runs by rows too. That is noted in its description, so the jobs of earlier releases keep their order.

| Option | |
|---|---|
| Keep the strips compressed in the scratch space | Bytes of 180 classes shrink well, and floats do not. It only moves the cliff. Not built |
| Run the tiles in upright panels | The submitter would have to know each node's scratch space, and the bytes are the same. Not built |
| **Slices, in whole rows** | Chosen |

**Measured** once each, on an overloaded machine. A file on a disk of 512 x 100,000 pixels, with 180 classes, zstd and 1,500 MiB of scratch space, took 76 s for its first round. Before, it had done 12% after 150 s, and expected 18 minutes more. A window of 256 x 20,480 pixels in a store's uncompressed strips of 365,056 columns took 813 requests for 2.2 GB, where one row of tiles has 17 GB. No fleet was run.

**Left.** A stack of many files in strips gets no slices if those would be under 256 KiB. Nor do strips that the library decodes, such as JPEG and LERC. Uncompressed strips of several rows are fetched whole for each slice.

**Test.** `test_strips_that_are_too_wide_to_keep_are_read_in_slices` rations the store's bytes, for four kinds of strips.

**Cost.** The rule assumes tiles of 256. With a smaller `--tile`, compressed strips may be sliced although they would have fitted.
