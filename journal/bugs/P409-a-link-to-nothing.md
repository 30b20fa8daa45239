# P409: A link to a map that was not there yet

**Who found it.** A tester of files and outputs.

**How it showed.** With such a link as OUT, a raster failed or was refused as foreign, and an array replaced the link.

**The cause.** A link was followed by asking for the real path of its target, which must exist for that.

**A fix that was undone.** Only the target's folder must. If that is missing too, as on a share that is not mounted, the output is refused.

**Test.** `test_the_target_of_a_link_need_not_be_there_yet`.

**Open.** That test is expected to fail. The fix let a user tell whether a link exists outside the roots, which `test_no_answer_tells_what_exists_outside_the_roots` caught. It also caused [X441](X441-a-link-into-an-unmounted-share.md) and [X443](X443-a-link-to-another-output.md).
