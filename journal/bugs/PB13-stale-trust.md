# PB13. An update left the confidence and the trust stale

**Who found it.** A tester of outputs and updates.

**How it showed.** Under weights without `--scores`, the image became unfamiliar from 60 pixels outside `--aoi` on. No tile woke, and the trust map stayed wrong by up to 1.

**The cause.** Trust depends on the image within 256 pixels, but under such weights it is no part of a tile's model, and so of its hash. The measures were painted only around tiles that woke.

**The fix.** Under weights they are painted in every tile that may have data and whose files have changed within reach, whether or not it wakes. A named update notes those tiles for the next plain one. They are painted whole if the image has become foreign to the weights or has ceased to be, which changes the confidence everywhere, and if another engine has painted them.

**Test.** `test_the_confidence_and_the_trust_follow_a_change_just_outside_the_map`.

**The cost.** If the image is one file and has been touched, its measures are painted whole, which takes one more pass over it. A hash of each tile's trust would spare that, but every job would pay for it.
