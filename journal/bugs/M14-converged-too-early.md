# M14. A tree in tiles converged too early

**How it showed.** Trees with strong scores ended `converged` with a bound hundreds of nats above log Z.

**The cause.** Beliefs of 0 and 1 agree while evidence is still crossing the seams, and a bound that stood for one round counted as at rest.

**The fix.** How far the vectors on the seams moved, in nats, counts as disagreement. Where there are loops, only moves of a nat or more count, and only for the first 64 rounds, since labels that nobody believes in may drift for ever.

**The tests.** `test_graph_truth.py`: a tree that has converged.

**The cost.** A few more rounds.
