# W7. An old result has no confidence after an upgrade

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** On an upgraded cluster of 0.3.0, `fetch --confidence` of a finished job exits with 1, and names the two engines. The same model gets its confidence as a new job.

**The cause.** A confidence is computed from the model when it is fetched, and only the job's own engine may read that model.

**Open.** No fix was tried. Another engine may read the same input otherwise, so it would first have to show that it has the same model.

**The test,** which is expected to fail: `test_an_old_result_is_fetched_with_its_confidence`. A job that owed its confidence at the upgrade was not tried.
