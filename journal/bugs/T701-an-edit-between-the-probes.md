# T701. A warm night missed an edit between its probes

**How it showed.** Two bands were swapped in 50 x 60 pixels of one scene. `learn --weights` said `converged`, kept the old weights and reported their objective of 0.00063, where a fresh start gives 0.01625. No release had this.

**The cause.** [A night](../a-night-builds-on-the-last.md) compared 32 squares of features whose versions had changed, and even let an eighth of those differ. Reading the code showed three more shortcuts of that kind:

- An edit that put a file's time back was not looked at.
- After annotations were only removed, the job repeated the objective of the old ones.
- Weights from a sample were kept for a job that asked for every pixel with `--turns`.

**The fix.** The probes are gone. A weights file lists every square that was trained on, with a sum of digests for each scene. They cover the features and the guide as training reads them, filtered and with their margin. Equal versions spare that reading only if no file's change time has moved. Any difference starts afresh, with the warning. After removals the weights stay, but are scored on tonight's annotations. Whether a job is sampled is now part of its problem.

| Other option | Why not |
|---|---|
| Start afresh whenever a version differs | Arrays have no version, and a copy of the scenes or one more scene would redraw the map |
| Digest all annotated squares | A sampled job would read all its features. An edit outside the sample does not change a fresh start either |
| Always read, and keep no versions | Every unchanged night would filter its whole sample |

**The test.** `test_next_night.py::test_no_night_reports_the_objective_of_other_data`. The case of `--turns` has none, since it takes 13 million pixels.

**The cost,** in CPU seconds of a busy machine, from one run each. The scene has 1,024 x 1,024 annotated pixels, five classes, `--scores` and a guide. Large scenes and 180 classes were not timed again, and there the digests delay a fresh start's first round by one pass over its sample.

| Fresh | Unchanged | The guide has a new time | One annotation less |
|---|---|---|---|
| 15.6 | 0.2 | 0.5 | 11.1 |

**What is left.** Scoring after a removal takes several rounds on up to a million pixels, where one might do. Its objective lacks the first night's prior, so it is a little lower: 0.000042 against 0.000052 above.
