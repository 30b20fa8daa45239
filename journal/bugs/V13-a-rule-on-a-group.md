# V13. A rule on a legend's group was ignored

**Found by** a tester of updates and vector files.

**How it showed.** A `bias` in an entry of `groups` changed nothing, and nothing said so.

**The cause.** Only a class's entry refused unknown keys.

**The fix.** A group's does too.

**Test.** `test_a_rule_on_a_group_is_refused`.

**Cost.** A legend whose groups have other keys must drop them.
