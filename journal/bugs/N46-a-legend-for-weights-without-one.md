# N46. A legend swapped the classes of weights that had none

**How it showed.** Weights were learned with `--labels 3`, and used with a legend that lists the annotations' codes as 2, 0, 1. Nearly every pixel of the map had a wrong code.

**The cause.** [N10](N10-a-legend-that-swaps-names.md) matches classes by name or by code, but such weights have no legend to match. So their classes were taken in the legend's order.

**The fix.** For such weights, a legend is refused if its codes are 0, 1 and so on in another order. It may mean either to name those codes or to change them. Any other legend gives the classes new codes in its order, as before.

**The test.** `test_learning.py::test_nor_does_it_swap_the_codes_of_weights_that_have_no_legend`.

**The cost.** That refusal.
