# N40. A little more training every night still spoilt the weights

**How it showed.** On a fourth set of crops of Dubai's learning scenes, 20 warm nights on unchanged scenes took the held-out accuracy from 0.830 to 0.782. Every night said `converged`. On other sets [N4](N4-N19-training-keeps-its-regularisation.md) had seemed cured.

**The cause.** A warm start begins with new messages, so it takes a dozen rounds to converge, and the weights took a step in each. Twenty nights were thus some 250 further rounds of training, which nobody had asked for.

**The fix.** A weights file says whether its job `converged`. If it did, for [the same problem](N30-a-smaller-correction.md) and within tonight's tolerance, and nobody has edited the weights, they stay as they are. The job then only infers, to report their objective.
A smaller `--tolerance` trains them further, and so does a warm start from a job that was cut short.
Under the likelihood, weights whose edges are at their limit are first brought back to the size that the prior likes best. Without that, a draft of this fix reported an objective of 25 for weights that had had 0.07.

**The test.** `test_warm_starts.py`: weights that have converged are not trained further, on scenes and on graphs, and those whose edges are at their limit keep their objective.

**The cost.** The plan's format has changed, and a weights file has one more key. Fresh weights have not changed.

**What it does not cure.** Training for much longer can still lower the held-out accuracy on a few small crops, if you ask for it with a smaller tolerance.
