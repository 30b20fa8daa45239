# TL1. `predict` gave classes to a clear collar

**Found by** a tester of the clients.

**How it showed.** Wrong answer. The clear pixels of an RGBA orthophoto got a class, and under resampling they hid the flight beneath. The other way round, dark water in a band of near infrared showed an older flight.

**Cause.** Guides and features settle what a fourth band is (`Raster::into_image`). `predict` opened its image without that.

**Fix.** It now does the same, on Ray's workers too. Where that changes how an image is read, its version changes as well, so a store of an earlier release is not resumed with other pixels: `update=True` makes the affected windows again. It costs one sample of such an image in each process.

**Test.** `test_a_clear_collar_has_no_data` and `test_dark_water_in_a_fourth_band_shows_no_older_flight`.
