# KN3. A withdrawn change of datum moved a map by 340 m

**Found by** a sweep of all CRSs against PROJ.

**How it showed.** Inland, a raster in Camacupa 1948 was resampled to a place 332 m from where PROJ puts it.

**Cause.** The projection library also chooses among operations that the registry has deprecated. "Camacupa to WGS 84 (11)" is one, and belongs to the datum of 2015. We had taken this for a registered shift that PROJ lacks.

**Fix.** No deprecated operation is used. Another valid one is taken, or else the job is refused. Two modern datums are taken to be the same, as where they have no operation.

We tried the middle of each geographic CRS in degrees from Greenwich that has a deprecated shift, of 63 in all. Three answers changed.

| CRS | Metres from PROJ, before | After |
|---|---|---|
| Camacupa 1948 | 332 | Refused, where PROJ only guesses |
| Reunion 1947 | 28 | 0 |
| ST84 Ile des Pins | 5 | 1 |

**Test.** `test_no_change_of_datum_is_used_that_the_registry_has_withdrawn`.
