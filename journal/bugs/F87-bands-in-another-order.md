# F87. A pattern took files whose bands were in different orders

**How it showed.** A tester of the clients gave a pattern of two files with the same band names in different orders. Half of the map had the wrong classes.

**The cause.** The files' numbers of bands, types and scales were compared, and their names were not.

**The fix.** All files of a pattern or a list that name their bands must name them alike. Files of one band are exempt, since that band is often named after its file.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** Files whose bands agree and are only named differently needed a VRT, until [F100](F100-bands-named-after-their-files.md).
