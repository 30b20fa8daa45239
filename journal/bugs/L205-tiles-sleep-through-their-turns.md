# L205: Tiles sleep through their turns, so one crash fails `learn` or changes its weights

Wrong answer, and the loss of a confirmed job. Promises 1, 10, 46, 103, 207 and 95. It takes default settings and one killed process. It was found by a tester of learning and the numbers.

**Steps.** Learn from scenes that are large enough for the tiles to take turns, such as `learn scenes:12x512x512,labels=5 --labels 5`. Kill one node of four after round 1. Or run it with `--state`, kill it then, and repeat the command.

**Expected.** The weights of an undisturbed run.

**Got.**

| Job | Fault | Outcome |
|---|---|---|
| Fresh | A node or the process is killed after round 1 or 2. With 16 turns, also after round 6 | It fails: "the input of scenes:... has changed: round 2 gave different records when run again". The scenes are built in, and cannot change. A `--state` folder gives that failure for good |
| Fresh | The same, before any shard has saved the next round, as is usual with `--shards 1` | `converged`, exit 0, and **other weights**: 09ca09 after round 1 and bfe581 after round 2, against 8bd727 |
| A warm start from converged weights, as on each night without changes | Killed after round 20, 25, 30, 40, 55 or 60 | It fails in the same way, 10 times of 10 |
| The same | None | Most tiles drop out of the sums, in the closing round too. The `objective` is 0.0049, against 0.0687 for the same model the night before, on Dubai. `gradient`, `disagreement` and so `converged` rest on the few tiles that are left |

The controls hold: `--turns 1`, and a fresh job that loses a node after round 10 or 25.

**Cause.** `Program::advance` says that a sleeping tile "goes on sleeping until its inbox or the directive changes", and `Runner::begin` (`crates/protocol/src/worker/runner/advancing.rs`) asks it no more until then. `Rotation::advance` (`crates/learn/src/scenes/rotation.rs`) breaks that rule: it gives `None` outside a tile's turn, and wakes by the round's number. Usually the weights change in every round, which hides it. But the directive stays the same:

- in the first `lag` rounds, where it is empty;
- after a round with no gradient, as when all tiles of that turn slept;
- in all rounds under `keeps_start`.

`shard::restore` marks all tiles as active, so a restored shard wakes tiles that an undisturbed one lets sleep.

**Fix.** Outside its turn a tile waits, with an unchanged step, and so is asked again in each round. `Lockstep`, which asks every tile, now panics if one wakes that the runtime would have let sleep. So every solver's tests check the rule.

**The same mistake elsewhere.** A build that asks every tile in every round was compared with the real one on 210 seeded cases: labeling with and without `--min-area`, updates, marginals and learning, on grids and graphs. With this fix, all gave the same rounds and digests.

**Tests.** `test_learning_in_turns.py`.

**Cost.** Weights that are learned in turns change, and a warm start does the work that it used to leave out.
