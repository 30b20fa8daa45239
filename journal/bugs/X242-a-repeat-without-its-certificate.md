# X242: A repeated update succeeded without its certificate

**Who found it.** A tester of the fixes. [The fix of V9](V9-a-repeated-update.md) had caused it.

**How it showed.** An update was killed between its map and its certificate. Its repeat exited with 0, and left the parent's certificate.

**The cause.** A repeat looked only for the layers of the map.

**The fix.** Such a repeat is refused, with the advice to run it without its key or state folder.

**Test.** `test_a_repeated_update_leaves_no_certificate_of_its_parent`.

**The cost.** It is refused even if the first run did write its certificate.
