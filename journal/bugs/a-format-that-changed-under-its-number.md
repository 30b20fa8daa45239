# A format that changed under its number

**Found by** a review of the formats, once the first build with disk format 5 counted as released.

**How it showed.** Stores, workers and updates had added 68 kept values to disk format 5, and changed 54 lines of wire format 6, without a new number for either. So the earlier build would open a later one's folder, and drop what it could not decode, and the two would take each other's packets for malformed. The corpus of 0.4.0 had been made by the later build alone, so nothing showed that the earlier one's data still opened.

Reading the check showed a second fault. A folder that had ever been converted passed for this release's own, whatever format it was marked with since.

**Fix.** The disk format is 6, and the wire format 7. Format 6 only adds to 5, so a folder gets a new mark and keeps its files. The names `converted-from-N` go too, since the earlier build accepts any folder that has one. A later format's mark is always refused. A node that answers with an earlier format counts as an old node, which the new ones wait for.

The first idea was to rename `format-5` and nothing else. The earlier build would then have gone on opening every folder that came from 0.3.0.

**Tests.** `tests/corpus/0.4.0-early` was made by commit dbc47c72, with its logs of versions, and all tests of stored data run on it. `test_an_opened_folder_has_no_name_by_which_an_earlier_release_would_take_it` and `test_an_old_folder_that_a_later_release_has_opened_is_refused` fail without the fix.

**Cost.** A cluster of 0.4.0 is upgraded as a whole, and not node by node.
