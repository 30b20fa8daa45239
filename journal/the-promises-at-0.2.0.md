# Which promises held at 0.2.0
<!-- Many bugs at once -->

The numbers are those of `tools/promise_check/PROMISES.md`, and the build was 80336a2.

This is from 140 minutes of record, with 331 faults and 19,762 jobs, and from staged tests. The journal has each bug.
*Held* means that this check saw no breach. Bugs that were found in other ways break several promises that held here or were not checked.

| No. | Result |
|---|---|
| 1, 2 | Held |
| 3 | Held in 38 power cuts. The control without syncs fails, as it must |
| 4, 5, 6 | Held |
| 7 | **Broken: H2, H3** |
| 8, 9 | Held |
| 10 | **Broken: H1, H3** |
| 11 | **Broken: A4.** Two old disks voted, and etcd went backwards. No client saw it |
| 12 | **Broken: H7** |
| 13 | Held |
| 14 | **Broken: H2, H5, H8** |
| 15 | Held |
| 16 | **Broken: H2, H8** |
| 17 | **Broken: H2, H5, H8** |
| 18 | **Broken: H1** |
| 19 | **Broken: H2, H5** |
| 20, 21 | Held |
| 22 | **Broken: H7** |
| 23, 24, 25, 26 | Held |
| 27 | The upload was kept. A job that needed it failed all the same: **H3** |
| 28 | Held |
| 29 | The minute held for `fetch`. The 3 s and the 10 s were not checked |
| 30 | **Broken at 1 s: H6.** At the project's 6 s it held between lines, and was broken 17 times before the first |
| 31, 32, 33 | Held |
| 34 | **Broken: H4, H9** |
| 35, 36 | Held. Only the refusal of another engine was checked |
| 37, 38, 39 | Not checked |
| 40 | Held for right requests. Malformed ones were not checked |
| 41 | **Broken: H7.** The limits were not checked |
| 42 | Not checked |
| 43, 44, 45 | Held in a shared folder. Object stores were not checked |
| 46 | **Broken: H1** |
| 47 | Held for machines that die, freeze or are cut off. **Broken for a disk that hangs: H2** |
| 48 | Held. The 3 s were not measured |
| 49 | **Broken: H1** |
| 50, 51, 52, 53 | Held |
| 54 | **Broken: H7** |
| 55 | Held |
| 56 | **Broken: H5.** An overloaded leader was not checked |
| 57 | Held for nodes that leave. Nodes joined only by coming back |
| 58 | Not checked |
| 59, 60 | Held |
| 61 | Held in four recoveries. A node that is left out, and a quorum that answers, were not checked |
| 62 | Held for small jobs |
| 63 to 67 | Not checked |
| 68 | Held |
| 69 | Not checked |
| 70, 71, 72 | Held |
| 73 | Held at 2 s, and at the project's 10 s |
| 74, 75 | Held |
| 76 | Held for replies and logs. Disks were not checked |
| 77 to 80 | Not checked |
| 81 | No priority changed a bit. The shares were not checked |
| 82, 83 | Not checked |
| 84 to 109 | Not checked, except that a finished output outlasts a power cut (101) |
