# CL16. An update of `predict` refused the same place in another spelling

**Found by** a tester of the clients.

**How it showed.** A GeoTIFF had become a VRT on the same grid, which "lies elsewhere".

**Cause.** The texts of the two CRSs were compared: a code, and its WKT.

**Fix.** The engine compares them, as it does any two rasters. It costs nothing.

**Test.** `test_an_update_takes_the_same_place_in_another_spelling`.
