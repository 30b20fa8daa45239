# D3. One node's own trouble failed a job for good

**Who found it.** A reviewer of the core's design.

**How it showed.** A node with less memory joined, could not open an uploaded graph, and the job failed. A repeated `--state` command with too little memory was refused, and failed the folder's job too.

**The cause.** The leader took every error but two kinds for a verdict, wherever it had come from. And a process resumed its job before its command had been checked.

**The fix.** `control::leader::verdicts` now has all the rules. A node says whether its error is proven, which it is only if work on the opened input has found that invalid or changed. A failure to open is tried again, and ends a job only if no node can open it and most call it invalid or changed. Lack of memory never does. So a node that joins with its own copy of the input, under another time, fails nothing either. A process with a state folder opens no model until its submission is accepted.

**The test.** `crates/sim/src/staged/verdicts.rs`, and `tests/test_state_folders.py`.

**The cost.** A job that no node has the memory to open pauses, where it failed. One whose input changed before any node opened it fails only when all have tried. Reports have one more field.
