# T601. Two stray quotation marks drop a row of a table

**Found by** a tester who typed ditto marks. **Kind:** a wrong answer with exit code 0.

**Steps.** In a CSV of points, put a lone `"` in two successive rows, in a column before the coordinates. Three of four points were read.

**Cause.** The marks join the two lines into one row, which has the right number of cells. The guard asked whether a later line of such a row is a row by itself. But it read that line with its stray mark, which hid the coordinates. Its test had marks only in the last column.

**Fix.** A sound row has its place in only one of its lines. So a row is now refused if two of its lines have a place once stray marks are left out. Each mark is left out in turn, and then all are. The old guard is gone: it also refused a sound cell of two lines before the coordinates, whose last line looks like a row.

**Not chosen.** Leaving out all marks alone fails beside a sound `"Farms, Inc."`, whose comma then shifts the columns. Refusing every cell with a line break would refuse what spreadsheets really save.

**Test.** `test_stray_quotation_marks_before_the_coordinates_drop_no_row` in `tests/python/test_reading_vectors.py`.
