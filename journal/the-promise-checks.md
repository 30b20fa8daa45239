# The promise checks

`make promises` holds a cluster under load and faults against the frozen list of 109 promises, `tools/promise_check/PROMISES.md`.
[The guarantees](../docs/guarantees.md#checking-every-promise-on-one-machine) say how it works. Somebody who did not write the code runs it on new seeds, and
adds a row here for every run, whatever it shows. The first line of a run's `verdict.txt` has the counts. Each breach is a bug.

## The runs

| Commit | Seed | Nodes | Kinds of fault | Seconds | Faults | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|---|---|
| 80336a2 | Twelve runs | 3 to 7 | All 54 of that time | 8,400 | 331 | 19,762 | 470,507 | H2, H6, H7, H9 and A4. The end of the list has the result for each promise |
