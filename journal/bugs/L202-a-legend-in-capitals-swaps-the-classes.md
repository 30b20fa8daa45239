# L202. A legend in other capitals swapped the classes of weights

**Found by** a tester of learning and the numbers.

**How it showed.** Weights for water, trees, urban were given the legend Trees, Urban, Water. Every pixel got another class's name.

**Cause.** `Legend::find_in` compared names exactly, so it took these for a translation, and matched them by their codes.

**Fix.** A name that has no exact namesake is compared as bands' names are.

**Test.** `test_weights_follow_their_classes_into_another_order_and_spelling`.

**Cost.** None.
