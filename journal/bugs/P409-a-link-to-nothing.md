# P409: A link to a map that was not there yet

**Who found it.** A tester of files and outputs.

**How it showed.** With such a link as OUT, a raster failed or was refused as foreign, and an array replaced the link.

**The cause.** A link was followed by asking for the real path of its target, which must exist for that.

**The fix.** Only the target's folder must. If that is missing too, as on a share that is not mounted, the output is refused.

**Test.** `test_the_target_of_a_link_need_not_be_there_yet`.
