# F51. Two jobs that spelt one output differently

**How it showed.** One job named `s3://maps/map.vrt`, and a later one `/vsis3/maps/map.vrt`, or the same file through a link. The later put its map in place, and the earlier replaced it. Both ended as `done`.

**Cause.** Jobs took turns only if their paths were the same text. These two were published side by side, and the later [stops the earlier](F25-a-slow-detached-job.md) only after its own commit. In a store, it reads its whole map again in between.

**Fix.** Jobs also take turns if their paths had the same real name when they were submitted.

**Test.** `test_two_jobs_that_spell_one_output_differently_take_turns` in `tests/cluster/test_owners.py`.

**Cost.** None.
