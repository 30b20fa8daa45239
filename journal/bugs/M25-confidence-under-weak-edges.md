# M25. Confidence was too low for a folder of floats with weak edges

**How it showed.** With log-probabilities and strengths of 0.05, `--confidence` was too low by up to 0.7.

**The cause.** Since [M1](M1-M2-rounding-a-float-grid.md), costs are clipped where a label has no chance of being chosen, which is at four times the strongest edge. A confidence also needs the labels beyond that.

**The fix.** The last eighth of the range has steps of 1/256, so it reaches 32 nats further. Solvers take those costs for lower than they are, which changes no choice. The confidence stretches them out again.

**The test.** `test_fractions.py`: confidence under weak edges. `fractions_are_rounded_once_at_a_stated_scale` pins the new scores.

**The cost.** About one such folder in five gets steps that are twice as coarse. The shortcut for pixels that are certain seldom applies, so confidence takes longer.
