# F45. A marker that arrived again within its second

**How it showed.** Two commands began within one second, and the later removed the earlier's marker from the store. The request that had put it there arrived again, still in that second. The earlier command went on, and replaced the later map.

**Cause.** [F35](F35-a-marker-that-arrived-again.md) knows a marker by its time, and a store's clock has whole seconds.

**Fix.** A writer that finds a marker as young as its own waits a second before it removes that. So whatever arrives afterwards has another time.

**Test.** `test_a_marker_that_arrives_again_in_the_same_second_revives_no_writer` in `tests/maps/test_overtaken_writers.py`.

**Cost.** One request for each earlier attempt, and a second if two writers begin together.
