# CL9 and CL10. Two calls of `predict` worked only without Ray

**Found by** a tester of the clients.

**How it showed.** A relative `like=` was "no such raster". A network that wrote to its window failed if the image was an array.

**Cause.** Workers were sent `like` as it was typed, and have another current folder. The windows of an array arrive in Ray's shared memory, which is read-only.

**Fix.** Workers are sent the engine's full name for `like`, and copy each window that they are sent.

**Test.** `test_ray_takes_a_relative_grid_and_a_network_that_writes_to_its_window`.

**Cost.** One copy of each window of an array.
