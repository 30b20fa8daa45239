# NU10. Under weights, a cloud erased thin roads

**Found by** a tester of numbers.

**How it showed.** Three dates show the same roads, two pixels wide, and the middle one has a cloud. With `--weights`, no road was left under it, and the map of change showed them all.

**The cause.** Weights make their edges of features that a cloud hides, so every edge of a cloud got the greatest strength. Two such edges cost more than two changes.

**The fix.** An edge that touches a cloud is the weaker of those on the nearest earlier and the nearest later date on which both its ends have data. To copy a neighbouring date's border into the cloud then never costs more than that date pays for it. An edge that no date shows keeps the greatest strength.

We first meant to make the edges of the guide, as a raster of scores does. That leaves weights without a guide as they were, and a date's own photograph usually shows the same cloud. With one guide for all dates the two ways agree closely, so there is only this one.

**The test.** `tests/maps/test_clouds.py::test_a_thin_road_outlasts_a_cloud_under_weights`, with a guide and without.

**What it cost.** A tile with clouds reads the neighbouring dates again, until each hidden edge has been seen on both sides. Under a cloud that lasts, that grows with the square of its dates. In return, a reader of only holes or edges no longer has the weights score every pixel, which each cloudy date did twice. Speed was not measured.
