# M501. A mask spoils the marginals of a graph of whole numbers at a low temperature

**Found by** a tester of graphs, against enumeration. **Kind:** wrong answer, without a fault, at an unusual setting.

**Promises.** 308 (a mask such as -1e9 gives the graph's beliefs, or the job says that it cannot), 304 (a temperature that rounding would spoil is refused) and 93 (a tree is exact).

**Steps.** Take two variables and one table of zeros with one entry of -1e9. Run `marginals` at a temperature of 1e-4 or lower. It exits with 0 and writes wrong beliefs. With `-inf` for the mask, or at a temperature of 1, they are right.
The graph on which it was found, also of two variables, was off by 0.005 at a temperature of 0.001, and by 0.077 at 0.0001. There it reported `converged`, a `looseness` of 0, no warning, and a `log_z_bound` of 2.44 for a log Z of 1.95.

**Cause,** by reading. In `Scale::new` (`crates/region-graphs/src/marginals/mod.rs`) the mask's magnitude limits `extra_bits` to 14, so a temperature of 1e-4 is 1.6 units of a message.
`is_too_coarse` looks only at the rounding of the input, and is false if `rounding.terms` is 0, as it is for whole numbers. So `has_unit_for` holds, `finer_precision` does not lift the mask, and nothing is refused.
The temperature in the solver's own units needs a minimum too.

**Fix.** The temperature is now measured in the solver's own units. With fewer than 4,096 of them the solver takes more bits if the scores leave room, and otherwise the masks are lifted as they are for fractions. If it still has fewer than 64, or 16 for each factor at a variable, the job is refused with the least temperature that would do.

The same fault needed no mask: the solver never added more than 32 bits, so any graph of whole numbers was wrong below a temperature of about 1e-9.

**Tests.** `tests/test_masks_at_low_temperatures.py`, against enumeration.
