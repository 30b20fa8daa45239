# A63. A repeated submission was refused for its output, once two jobs had had its key

**How it showed.** By reading [A39](A38-A40-an-id-that-two-jobs-have-had.md), and then on six nodes. A user's job had published its output, and somebody had edited the file since.
After the sides of a recovery had met, the repeated submission was refused as if a new job wanted to replace that file.

**The cause.** The check of an output's owner lets a repeat pass, and looked for it under the id that follows from the key. Neither of two rivals is listed under that id.

**The fix.** It looks for a job of that user with that key.

**The test.** `test_a_repeated_submission_finds_its_rival_job_although_the_output_has_been_edited`.

**The cost.** None.
