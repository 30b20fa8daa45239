# RD4. Some of what an asset states was dropped

**Found by** a tester of formats and stores, and as US5 and US6 by a tester of a mapping team's work.

**How it showed.** Wrong answers. An item's scale and nodata value did not count for a VRT or a Zarr, so logits were 100 times too large and holes got classes. The names of an asset's bands never counted, so two items with different orders swapped water and forest.

**Cause.** The survey of GeoTIFFs applied the scale and the nodata value itself. The path for one VRT or Zarr passed on only a name.

**Fix.** One type, `Stated`, holds the scales, the nodata value, the names of bands and of codes, and the unit. Both paths open a file through it. A VRT's or a Zarr's description carries it to the nodes. Two kinds of names do not count: rio-stac's `b1` and `b2`, and those in the properties of an item with several rasters, which may be of any of them.

**Test.** `test_all_that_an_asset_states_counts_as_if_its_file_had` and `test_items_that_name_their_bands_in_two_orders_are_refused`.

**Cost.** An optional field in a raster's description. Maps take the names of their classes from a catalogue.
