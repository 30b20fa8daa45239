# A mosaic compared its files' classes in the order in which they opened

**Found by.** A tester of known issues, and then a run of CI.

**How it showed.** Maps that coded their classes differently were mixed in silence, by `evaluate`, by pins and in a mosaic. Once that was refused, the test of the mosaic failed now and then, since the message blamed the first file and another class.

**Cause.** Each thread added its file's names to a shared record as soon as it had opened the file. The names of a mosaic that was taken did not depend on that order, since they were a set. But the message did, and so could the verdict, where a legend has one name for several codes. That set had a wrong answer of its own: one code could be `grass` in one file and `snow` in the next, and the two were counted as one class.

**Fix.** Threads only read the names. One function, `names::settle`, then compares them in the files' order, for a VRT, a list and a pattern alike. A code with two names is refused.

**Test.** `test_files_are_compared_in_their_order_whichever_opens_first` and `test_one_code_does_not_stand_for_two_classes` in `tests/maps/test_files_of_a_mosaic.py`.

**Cost.** A mosaic of maps in which a class was only renamed is refused too.
