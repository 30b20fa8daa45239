# N41. Weights were kept as converged although the objective had changed

**How it showed.** A warm start took no step, and said `converged`, after classes without annotations had been added to the legend or removed, after the class weight of such a class had been changed, and after the `unit` or the `ramp` of a graph's terms had been edited in the weights file.

**The cause.** The digest of [N30](N30-a-smaller-correction.md) leaves out classes without annotations, so that they may come and go. But the prior's pull grows with the number of classes, and each class weight counts against the mean of all.
And [N40](N40-a-little-more-training-every-night.md) knew edited weights by their digest, which covers only the numbers that are learned. For scenes it compared the rest with tonight's, and for graphs only the features.

**The fix.** The digest takes each class weight divided by the mean, as the loss does. Weights stay as they are only for the same number of classes, and for a graph only if their terms are tonight's. Otherwise training goes on from them.

**The test.** `test_warm_starts.py`: a class without annotations still counts for the objective, and a graph's weights whose terms were edited are not kept.

**The cost.** None.
