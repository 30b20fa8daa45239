# A map with large overviews could not be restored

**Who found it.** A tester of publishing.

**How it showed.** An `.ovr` of over 1 GiB gave "file too large".

**The cause.** Sidecars were read whole, both to copy and to compare them.

**The fix.** Overviews and masks are streamed like the map, and compared by their hashes.

**Tests.** `test_overviews_of_over_a_gibibyte_come_back_too`.

**The cost.** None.
