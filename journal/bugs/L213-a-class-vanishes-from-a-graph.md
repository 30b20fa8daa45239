# A class that was never annotated vanished from a graph

A tester of learning and the numbers annotated three of the four classes of some parcels, whose own scores favoured the true class by 8 nats. None of the fourth class's 910 parcels kept it, and nothing said so.

**Cause.** Such a class gets a huge negative bias. The report's `never_predicted` and the two refusals around it existed only for scenes.

**Fix.** Graphs have all three. Weights refuse a graph in which over 1% of the variables give such a label a probability above a half. That takes a pass over the whole graph, since a class may lie in one corner of it.

**Not chosen.** To let the graph's own scores decide on that label, as `--scores` does for a raster. Nothing says that they are a network's: where they are 0 or a weak prior, the label would win against all the features.

**Tests.** `tests/python/test_learning_from_parcels.py`.

The refusal of a single annotated class at first struck the built-in graphs too, and so the simulator's tiny ones. It now concerns only files, as for scenes.
