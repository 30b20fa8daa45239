# I401. Python could not update a map after its polygons were edited

**Found by** a tester of the Python package. `update=True` with new vector pins was refused for a flag `--pins-digest`, which does not exist.

**Cause.** The package records the digest of each vector file beside the job's settings, and an update compared it as one of them.

**Fix.** Those digests are versions of inputs, which may change.

**Test.** `test_a_map_is_updated_in_python_after_its_polygons_were_edited`. It costs nothing.
