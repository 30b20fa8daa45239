# K3. `cluster leave` deleted a disk that was not handed over

**How it showed.** With one replica, `cluster leave` of a stopped node deleted the only copy of a result and of its upload.

**The cause.** The command took "no process is left" for "it has handed over".

**The fix.** A node that has left writes `handed-over` into its folder, and removes that when it starts. The command deletes only a folder that has this file. A node that could not read some of its logs or results
does not write it, and exits with an error that says so.

**Tests.** `test_keeping`: a node that has handed nothing over; a stopped node whose disk is gone.

**The cost.** To remove a node that is broken for good, delete its folder first. The refusal says so.
