# X443. A link to another output that is not there yet makes the program panic

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** A mistake gets a panic after all the work, instead of a refusal before it (promises 250 and 262). `latest.tif` is a link to `2027.tif`, which is not there yet. `label -o latest.tif --confidence 2027.tif` solves the job, and then panics with "a partial result must never be published".

**Cause.** Today's "Write through a link whose target is not there yet". `real_name` still stops at such a link, so `check_apart` sees two names. The names that a cluster keeps for an earlier job, by `name_of`, rest on it too. See X441.

**Fix.** That change was undone. Letting `real_name` follow such a link had mended this and the false `done` of X441. The test is `test_two_outputs_are_not_one_file`.
