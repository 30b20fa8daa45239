# F27. Two late requests, in a store without conditional copies

**Open.** This is what is left of F10. If the upload of a staged index or chunk arrives again after a later job has published, and then so does its copy into place, both succeed. In S3 the copy names the version that it replaces, and fails.

Google's store and Azure have conditions of their own. `object_store` does not send them with a copy, Azure's signature covers that header, and Google's needs a generation that listings do not give us. A store with no conditions at all cannot be fenced this way.

**Test.** `test_two_late_requests_do_no_harm_in_a_store_without_conditions` in `tests/maps/test_overtaken_writers.py`, which is expected to fail.
