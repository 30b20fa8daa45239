# P409: A link to a map that was not there yet

**Who found it.** A tester of files and outputs.

**How it showed.** With such a link as OUT, a raster failed or was refused as foreign, and an array replaced the link.

**The cause.** A link was followed by asking for the real path of its target, which must exist for that.

**A fix that was undone.** Only the target's folder must. If that is missing too, as on a share that is not mounted, the output is refused.

It let a user tell whether a link exists outside the roots, which `test_no_answer_tells_what_exists_outside_the_roots` caught. It also caused [X441](X441-a-link-into-an-unmounted-share.md) and [X443](X443-a-link-to-another-output.md).

**The fix.** Such a link is refused where every writer first reads its log, so for all kinds of output and before any work. That comes after the check of the roots, and so tells nothing about names outside them.

**Test.** `test_a_link_whose_target_is_not_there_is_refused_before_any_work`.

**The cost.** The first run must name the target.
