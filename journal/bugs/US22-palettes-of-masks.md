# US22. The palettes of masks were not compared

**Found by** a tester of a mapping team's work.

**How it showed.** Wrong answer. Each mask of the Dubai data has its colours in an order of its own, and maps that were learned from them had 10% to 24% right.

**Cause.** Annotations were compared by their names of classes alone.

**Fix.** Annotations without names are refused if their palette gives a colour another code than the legend or another scene does. A colour that several entries have says nothing, and nor does a grey that shows its own code. Only the palette in a PNG or a GeoTIFF itself counts. Those of a mosaic's files, of pins and of a truth are not compared yet.

**Test.** `test_masks_whose_palettes_give_a_colour_two_codes_are_refused`.

**Cost.** None in speed.
