# U15. A legend in a dict had a shared raster uploaded

**Found by** a tester of clients.

**How it showed.** A large raster that every node could read was refused as too large to upload.

**The cause.** Any temporary file forced an upload, though legends and weights travel in the request.

**The fix.** Those two no longer count as temporary inputs.

**Test.** `test_a_legend_in_a_dict_leaves_a_shared_raster_to_the_nodes`.

**Cost.** None.
