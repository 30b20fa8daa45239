# C405. A read error passed for another program's folder

**Found by** the tester who kept a record, after a power cut during failing reads.

**How it showed.** A node said that its own data was another program's, and advised an empty folder.

**Cause.** The format's markers were looked for with `Path::exists`, which takes any error for absence.

**Fix.** Every look at a marker passes its error on. A node that cannot tell whether it has inherited its folder asks the others, as if it had. `fetch --state` had the same mistake.

**Test.** `test_a_read_error_is_not_taken_for_another_format`.

**Cost.** None.
