# TL11. Names in a GeoJSON file that look like dates were rewritten

**Found by** a tester of the clients.

**How it showed.** The sheet `12-05-06` became `2012-05-06.tif`, and the zones `10:15` and `10:15:00` became one.

**Cause.** GDAL's readers of JSON guess dates and times in texts.

**Fix.** They are opened with `DATE_AS_STRING`. That was not enough: the reader of sequences ignores the option. A sequence in which it has found dates is read again, as one FeatureCollection.

**Test.** `test_names_that_look_like_dates_stay_as_they_are`.

**Cost.** Such a sequence is read twice, and held in memory meanwhile.
