# D8. One 404 failed a job as changed

**Who found it.** A reviewer of the core's design.

**How it showed.** A web server answered one read with 404. The job failed with "has changed", and its state folder with it.

**The cause.** `Object::read_all` took absence for a change.

**The fix.** It is an unreadable input, which pauses the job. Only a version that was read, and differs, is a change.

**The test.** `test_a_404_that_passes_does_not_fail_the_job`.

**The cost.** A job whose object is deleted for good pauses, where it failed.
