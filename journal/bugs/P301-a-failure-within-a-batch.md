# P301: A deletion that failed within a batch was not repeated

**Who found it.** A tester of publishing, by reading the code for Azure. S3 has such answers too.

**How it showed.** An expired version stayed until the next run.

**The cause.** The batch itself had succeeded, so the client did not repeat it.

**The fix.** A batch that fails quickly is begun again, for up to four seconds.

**Test.** `test_a_deletion_that_fails_within_its_batch_is_repeated`, on the mock of S3.

**The cost.** A lasting failure is told a second later.
