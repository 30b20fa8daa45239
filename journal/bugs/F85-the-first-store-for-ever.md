# F85. Python kept a bucket's first endpoint and keys

**How it showed.** A tester of the clients changed `AWS_ENDPOINT_URL` between two calls. The second still read from the first store, and gave the labels of another file.

**The cause.** A store's client was kept for the life of the process, by the bucket's name alone.

**The fix.** The first use of a bucket after each call from Python compares a digest of the environment and of the files of keys with the one that its client was made from, and makes a new client if they differ. The program and the nodes still read their settings once.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`, for the environment and for a profile.

**The cost.** Each call that uses a store reads those small files. The environment belongs to the whole process, so do not change it while another thread's job uses the same bucket.
