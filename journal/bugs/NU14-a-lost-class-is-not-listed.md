# NU14. A class that was annotated only on no data was not listed

**Found by** a tester of numbers.

**How it showed.** No map had the class, and `never_predicted` did not name it.

**The cause.** That list was inferred from the census, which reads no features.

**The fix.** It lists the classes that the weights lack.

**The test.** `tests/test_classes_without_data.py::test_a_class_that_is_annotated_only_where_there_is_no_data_is_listed`.

**What it cost.** Nothing.
