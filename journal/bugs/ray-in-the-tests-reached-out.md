# In the tests, Ray's head sent requests beyond the machine

**Found by** a tester of clients, in Ray's source. The guard against the first kind of request then caught the second.

**How it showed.** It did not. In spite of `--disable-usage-stats`, the head of Ray 2.61 asks the metadata services of Azure, Google and AWS where it runs. It then tells `usage-stats.ray.io` that its statistics are off. Every test and benchmark that started Ray will have tried both.

**The cause.** `UsageStatsHead.run` looks for the cloud before it looks at the switch, and is loaded even without the dashboard.

**The fix.** It is in `tests/python/ray_cluster.py`, and patches nothing in Ray.

- The nodes get a home folder with a `ray_bootstrap_config.yaml`, from which the head takes its provider without asking.
- The address for reports is empty.
- Their HTTP proxy is a socket of the test's own, which never answers. A connection to it fails the test, so a later Ray with another habit is noticed.
- Ray may not start a head by itself in a test that has forgotten the fixture.

**Test.** `test_the_head_in_these_tests_asks_no_metadata_service`. Under `strace`, in a network namespace, it connects only to loopback addresses. That the file stops the questions was checked with Ray's function mocked.

**Cost.** None. The package starts no head, except that `predict(ray=True)` lets Ray start one if the caller has not. That one behaves as Ray's always do.
