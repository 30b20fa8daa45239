# X501. A resampled flag in percent passed for an object in bytes

**How it showed.** One band of percent has a small flag of 200, and has been resampled. It was read out of 255, so only the flag got the class. The exit code was 0.

**Cause.** The fix of [X486](X486-a-rare-class-is-taken-for-stray-bytes.md) took three different high bytes that touch for an object. Resampling gives a flag just such a rim.

**A wrong guess.** We expected that undoing that fix would end the kind. It did not. We shifted and turned percent with square flags of 2 to 100 pixels a side. With the fix undone, flags from 40 pixels a side still passed on a sure network, and from 6 on a doubtful one. The rim has many high values, and "many high values" overruled the sign that the values break off at 100.

**Fix.** The test of touching bytes is deleted, with the test of a smooth passage. Values that break off at 100 now count whatever lies above, and fewer than 256 high pixels on unsure ground show no scale. All flags on the sure and the doubtful network are then refused. The small object of X486 must state its scale again, since it has the very bytes of this mistake. Votes out of 255 still pass.

**What stays a limit.** Percent that never come near 100, with a flag of 256 pixels or more, have the bytes of a rare class with one building. That is an ordinary input, so it passes.

**Test.** `test_percent_with_a_resampled_flag_is_refused`.
