# N38. A result lost its coordinates as an argument

**How it showed.** The result of labeling an xarray was given as `pins=`, or as a scene's annotations, for an xarray whose rows ran the other way. It was applied upside down, as in [N12](N8-N9-N12-N20-arrays-as-their-files.md).

**The cause.** A result stood for its bare numbers.

**The fix.** It stands for its `labels` or `probabilities`, with their coordinates and their CRS.

**The test.** `python/test_coded_arrays.py::test_a_result_keeps_its_coordinates_as_an_argument`.

**The cost.** None.
