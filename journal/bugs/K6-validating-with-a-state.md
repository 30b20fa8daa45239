# K6. `learn --validate --state` always failed

**How it showed.** It learned, wrote the weights, and exited with 2 and "holds a job with other settings".

**The cause.** Validation submitted its jobs to the same state folder, which serves one job.

**The fix.** One process validates without the state folder, and after it has let go of the training's logs.

**Tests.** `test_learning_can_be_validated_with_a_state` in `tests/test_alone.py`.

**The cost.** Validation is not resumed, but starts again. It spills to the temporary folder.
