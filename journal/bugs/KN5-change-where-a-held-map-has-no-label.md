# KN5. The map of change showed changes from labels that no map has

**Found by** a tester of series, who followed the guide. At first only the manual was changed.

**How it showed.** Where a held map has no label, its date is solved from its scores, and is not written. The map of change still showed that date's class as `from`.

**The cause.** It was made of the solver's labels of all dates, written or not.

**The fix.** A pixel has no data there unless the maps bear its three bands out. They do if every held map has its label, or if its last change lies between two dates that come after the last such gap. Each tile's output already says which pixels were pinned on which date, so the painter needs no input.

To blank every pixel with a gap in any held map would be simpler. But ground that joins a long series would then never show a change.

**The test.** `tests/maps/test_clouds.py::test_the_map_of_change_has_no_data_where_it_would_rest_on_a_label_that_no_map_has`.

**What it cost.** A map of change now always declares NaN for no data.
