# A process that resumed on unreadable files reported round 0

**Who found it.** The simulator, in seed 420001502.

**How it showed.** A process restarted on a disk that failed every read, and reported round 0 of a job that had saved round 2.

**The cause.** A segment that fails for 20 s is set aside, also at the start. A node then hears from the leader what it held. A process alone has only its own files, and took what was left for all that had been committed.

**The fix.** A process alone sets nothing aside for errors at its start. After 4 s it refuses requests, and names the file.

**The test.** `one_process_takes_back_no_round_when_it_resumes_on_files_that_it_cannot_read`, in the simulator.

**The cost.** A state folder with a file that never reads again is of no use until that file is removed. Before, its rounds were computed again.
