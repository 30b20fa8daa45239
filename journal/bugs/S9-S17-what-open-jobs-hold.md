# S9, S17. What open jobs held was counted nowhere, or against everybody

**How it showed.** Sixteen ordinary uploaded jobs took a node of 256 MiB past 384 MiB. One user's open mosaics held the whole allowance for opening files.

**The cause.** Each job had a cache of pieces of its own, and admission counted only the largest. Graphs that are held whole were not counted. A mosaic's plan stayed in the allowance for as long as its job ran.

**The fix.** Pieces wait in the process's one cache. All else that a program holds while it is open is its `Needs::open_bytes`: headers and plans, a graph that is held whole, and recent districts. Placement and the allocator add that up over the jobs, and it leaves the allowance once the program is open. A job that has no runners is closed.

**The test.** `test_budget.py::test_uploaded_jobs_that_were_admitted_keep_to_the_memory_together` and `test_one_users_open_mosaics_leave_room_to_open_anothers`.

**The cost.** `Needs` has a new field. Fewer such jobs run at once, and the others queue. Jobs that take turns may fetch their pieces again.
