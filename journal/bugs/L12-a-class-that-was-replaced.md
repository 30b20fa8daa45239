# The nightly script published an old class under a new name

A tester of clients and numbers replaced ice by quarry in the legend. The held-out scenes had neither, so last night's weights tied, and the ice was published as quarry.

**Cause.** `label` took a legend with a class that had neither the name nor the value of the one in its place. The script compared legends only after a refusal.

**Fix.** `label` refuses such a legend, unless it keeps no name at all, as a translation does. A new class may also take over the old one's value, which looks like a renaming. So the script lets last night's weights compete only if they have found some of every newly named class in the held-out annotations.

**Tests.** `test_old_weights_never_stand_in_for_a_new_class_that_is_not_held_out` and `test_weights_refuse_a_legend_in_which_one_of_their_classes_is_replaced`.

**Cost.** A night on which a class is renamed that is not held out compares with nothing.
