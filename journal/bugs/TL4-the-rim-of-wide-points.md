# TL4. A night counted the rim of wide points and lines as misses

**Found by** a tester of the clients.

**How it showed.** With plots of 50 m on pixels of 25 cm, the report gave an accuracy of 0.41 for a map that had 0.998.

**Cause.** A trial labels the held-out shapes and 64 pixels around them. That area was drawn without `--line-width`, and the truth with it.

**Fix.** The area takes the same widths, and its margin grows from there.

**Test.** `test_a_night_scores_all_of_a_wide_point`.

**Cost.** A trial labels the larger area.
