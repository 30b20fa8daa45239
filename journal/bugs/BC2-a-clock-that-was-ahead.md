# BC2. After a writer whose clock was ahead, `rasterize` and `sheets` are refused

**Who found it.** A tester who attacked the later fixes of the cluster and of outputs.

**Kind.** It was a regression from 41c643d4: 0.6.0 does not have it.

**How it shows.** `rasterize` or `sheets` writes a file while the clock is ten minutes or a day ahead, and ends. With the right time, the same command then fails with "a command has published there since this one began", which is untrue. So does a repeat, and `--overwrite` does not help. By the code, that lasts until the clock has passed the recorded time. [TL2](TL2-vector-files-before-the-place.md) names this as a cost, but docs/outputs.md still promises that clocks take part only for `--detach`.

**The cause.** `PlainFile::begun_at` takes every claim that is dated after the command's start for a later writer's, even one that is dated in the future.

**The fix.** Both commands read their logs first of all, as every other writer does, and no clock takes part. `sheets` reads all logs that fit its pattern, as a series does.

**Test.** `test_a_file_can_be_replaced_after_a_writer_whose_clock_was_ahead`.
