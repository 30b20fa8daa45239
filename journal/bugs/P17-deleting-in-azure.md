# Azure could not delete safely

**Who found it.** A tester of publishing.

**How it showed.** A map with an `.ovr` could not be replaced there.

**The cause.** `object_store` deletes there only by batches, whose parts we can give no condition.

**The fix.** It is asked for a HEAD, which the transport turns into a conditional DELETE and signs again.

**Tests.** `test_a_map_with_overviews_is_replaced_in_azure`.

**The cost.** None.
