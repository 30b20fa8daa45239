# X404. A refused first try made a store doubt every network

**Found by** a tester who attacked the fix of [Q42](Q42-another-network-under-one-version.md).

**How it showed.** After a refusal for a softmax, on an image with a black corner, each later resumption compared all windows.

**Cause.** The fingerprint was recorded before the plan. The next run took that entry for a rival's.

**Fix.** A first fingerprint is recorded right after the plan.

**Test.** `test_a_refused_first_try_leaves_no_doubt`.

**Cost.** None beyond that fix's.
