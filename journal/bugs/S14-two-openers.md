# S14. A few jobs whose server hung kept all others from starting

**How it showed.** With four jobs on a silent web server, a job on the built-in mosaic did not start.

**The cause.** All jobs were opened by two threads.

**The fix.** Each job that is being opened has a thread, and an opening that [stalls](H5-input-or-output-that-hangs.md) is given up after 15 s.

**The test.** `test_hangs.py`: jobs whose server hangs.

**The cost.** More jobs are opened at once. They share one allowance of memory.
