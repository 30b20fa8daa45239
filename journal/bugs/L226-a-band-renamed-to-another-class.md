# Weights took a network in which one class was replaced

A tester of learning and the numbers left this as a lead, and its fixer repeated it. Weights for the bands water, trees and urban labeled a network's water, trees and ice, and treated the ice as urban.

**Cause.** The names of bands were only checked for their order, since those of plain features often hold a date.

**Fix.** For a network's scores, a new name among kept ones is refused, unless the legend has it in that place. Names that are all new still pass, as a translation does.

**Test.** `test_weights_refuse_a_network_in_which_one_class_is_replaced`.
