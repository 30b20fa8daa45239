# S601. The tool that makes the corpus raced one of its own jobs

**How it showed.** `tools/make_corpus.py` was reported not to finish its part `cluster` on the program of disk format 7, so that format had no corpus.

**The cause,** as far as it could be found. The part needs two unfinished jobs. It waits until each has saved five rounds, kills a node, and then waits for both to pause. One of them, learning with `--tolerance 0 --max-rounds 2000`, stalls in round 153, after 0.35 s of processor time. If it gets there before the node is killed, it is `done` and never pauses, and the tool waits for three minutes and raises a bare `TimeoutError`.
On an overloaded machine the job had reached round 53 when the node was killed, and the unchanged tool finished. So the failure itself was not seen again. The part also takes four minutes without a word, since each of its 20 jobs waits 9 s to be archived.

**The fix.** That job's scene has 16 times the pixels, and it is submitted last. If a job ends too early all the same, the tool says so at once. The stored `cluster` of 0.5.0 is the one from the unchanged tool.

**A second trap.** moto keeps its buckets for the life of a process, so a later part found the `predict.json` of an earlier one in "its" new bucket. Each new part has a bucket of its own name.
