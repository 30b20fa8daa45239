# Attacking the fixes of learning and the Python package

Somebody who did not write the fixes of N3 to N24 tried to break them.

## What broke

- [N27](N27-a-small-correction.md): on large scenes a warm start still ignored the correction of a rare class, or of a small part of a class.
- [N26](N26-scaled-twice-or-not-at-all.md): an xarray that was scaled by hand was scaled again, and one that was split into a `Dataset` was not scaled.
- [N28](N28-a-blank-probe.md): `predict` could check the network on a window without data.
- [N29](N29-converged-after-a-bad-step.md): recovering from a bad step passed for convergence.

## What held

- The 47 cases that first showed the bugs.
- 252 small sets of scenes, with 11 kinds of change between two nights, among them partial corrections, another objective, and edges that were zeroed or multiplied by 6. Three warm starts fell behind the fresh ones, and N27 and N29 mend two.
  The third reaches the same objective, and is 2.1 points less accurate. The loss is not convex.
- 26 graphs and 21 sets with `--learn-penalty`, whose smoothness changed between the nights. All their reports passed `tools/check.py`.
- About 20 kinds of array as the model, 13 as pins and 10 in a `Scene`, apart from N26. Each gave its file's answer or was refused.
- The tests of the nightly run, the forked worker, corrected graphs, the stronger prior, the ONNX file and the seven nights all fail at 80336a2.

## The changed tests

| Test | Verdict |
|---|---|
| `test_predict.py`, with a random network | As strict. The new network still gives other bytes each time, so a rewritten chunk would show, and the calls are counted exactly |
| `test_divergence_stops_the_job_and_writes_nothing` | As strict: the same three demands. Its old input has a test of its own |
| `tools/check.py` | Stricter, since converged jobs were exempt. One whose best round had unsettled beliefs returns a round that is within the tolerance of that one |
| `tools/score.py` | The same figures for any map without holes. A hole is still a miss |

## Two judgements

**N25 stays open.** What a function gives in a window shows only by running it there, so the only complete check is to make every stored window again, and then nothing is resumed.
A digest of its code would miss weights that it loads, and would refuse the same network in another wrapper.

**The lower boundary F of [N4 and N19](N4-N19-training-keeps-its-regularisation.md).** Fitting the prior afresh did not cure N4: nights still swung between 0.50 and 0.72. So a change to the objective was needed.
By that page's table, the norm alone brings most of the cure, and the decay adds up to 4 points on crops and nothing on whole scenes. Which of the two cost the boundary F was not measured, and only the test scenes show the loss. So both stay: to choose now would be to tune on those.
