# H54. An output that hung kept all later jobs from ending, on any disk

**How it showed.** The folder of one detached job's map hung for all nodes. A later job wrote its map to another folder, and then stayed `publishing` for ever. Another user's job would not even begin its map.

**The cause.** A publisher compares its paths with those of all earlier jobs that have yet to publish: to supersede them, and to leave a free name to the first in line. It resolved their links on its own thread.

**The fix.** It waits a second for another job's storage (`occupants::names_of_other`). After that, it goes by the real names that the other job's paths had when it was submitted.

**The test.** `test_hangs.py::test_an_output_whose_disk_hangs_for_all_keeps_no_later_one_from_another_disk`.

**The cost.** The description of a job with an output is about 35 bytes longer. While that output's storage hangs, a link on its way that has been changed since the submission goes unnoticed.
