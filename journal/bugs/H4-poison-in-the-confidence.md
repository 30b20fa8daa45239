# H4. A poison tile in the pass that makes a confidence killed nodes for ever

**How it showed.** `fetch --confidence` killed three nodes of seven. A job that published its own confidence killed 51 in 45 s, as they were restarted.

**The cause.** That pass reads the model again, and did so in the node. The piece of a dead node went to the next.

**The fix.** The painter gets each square's confidence from [the node's child](J2-poison-in-every-tile.md). So does the live page its pictures of a guide, which had the same hole.

**The tests.** `test_poison.py`: while the confidence is fetched; a job that publishes such a confidence.

**The cost.** Five bytes a pixel cross a pipe.
