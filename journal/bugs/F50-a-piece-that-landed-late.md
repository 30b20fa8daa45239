# F50. A piece that landed after its attempt was cleared away

**How it showed.** `test_the_next_leader_publishes` failed once on a busy machine, with one file too many in the bucket. The map was right.

**Cause.** A node was repeating the upload of a piece for a leader that had died. It got through after the next leader had published and cleared up. It then stayed until the next writer of that OUT.

**Fix.** Whoever has been slow to store a piece or a chunk looks for its attempt's marker afterwards, and removes the file if the attempt has been revoked. The first piece of a `.vrt` is the exception, since a folder that has it may be a published one.

**Test.** `test_a_piece_that_lands_after_the_next_leader_has_published_is_removed` in `tests/cluster/test_publishing.py`.

**Cost.** One or two requests after an upload that took over half a second.
