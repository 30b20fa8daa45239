# S2. One request of 6 KB aborted a node

**How it showed.** `POST /v1/check` with the model `s3://b/*/*/...`, of 3,000 parts, overflowed a stack.

**Cause.** Matching a pattern recurses into each part, and the library that matches one part recurses into each of its wildcards.

**Fix.** A pattern may have 128 parts, of 512 bytes each. A node also refuses a path of more than 4,096 bytes, which took it quadratic time to resolve.
The other recursions on input had limits already: JSON, XML, nested VRTs, legends and folders.

**Test.** `test_no_pattern_overflows_a_stack` in `tests/cluster/test_access.py`.

**Cost.** None.
