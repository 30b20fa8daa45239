# CL14. The package's commands exited with 120 if their report could not be written

**Found by** a tester of the clients.

**How it showed.** `seamline areas map.tif --json > /dev/full` gave the code 120, where `label` gives 1.

**Cause.** The report was flushed only as the interpreter exited.

**Fix.** The command flushes it, and reports any `OSError` as a failure.

**Test.** `test_a_report_that_cannot_be_written_is_a_failure`.

**Cost.** None.
