# X401. A folder in Latin-1 blinded the guard against scenes that lie too deep

**Found by** a tester who attacked the fix of [I406](I406-a-name-in-latin-1.md).

**How it showed.** `learn` left out `2024/b` in silence if such a folder lay beside it. An empty one stopped a pattern with `**`.

**Cause.** That fix made the listing fail, and the guard took a failed listing for an empty one.

**Fix.** The guard passes this error on. Empty and hidden folders raise none.

**Test.** `test_a_scene_whose_name_is_not_utf8_is_refused`.

**Cost.** None beyond that fix's.
