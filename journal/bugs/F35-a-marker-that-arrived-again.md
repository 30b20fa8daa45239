# F35. A marker that arrived again revived a writer

**How it showed.** A command put its marker into a store, and a later one removed it and published. Then the first try of that request, which had been repeated, arrived after all. The earlier command found its marker, and replaced the later map. That took only one late request, in any store.

**Cause.** A writer asked only whether its marker was there.

**Fix.** It remembers when the store wrote the marker, and one with another time counts as none. The marker is written only if it is absent, so a repeated request changes nothing while the attempt lives.
A store's clock has whole seconds, which left [F45](F45-a-marker-in-the-same-second.md).

**Test.** `test_a_marker_that_arrives_again_revives_no_writer` in `tests/maps/test_overtaken_writers.py`.

**Cost.** One more request. In Google's store, and in one without conditions, a marker that arrives twice stops its own writer, with a message.
