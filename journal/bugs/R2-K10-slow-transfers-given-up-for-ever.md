# R2, K10: slow transfers were given up for ever

**Found by** a tester who checked a record of clients' requests, and independently by a tester of stores and workers.

**How it showed.** While small jobs ran, a result that took 6 s to download could not be fetched, and a round whose packs took 10 s to send was never saved.

**Cause.** A request was given up after 4 s and a second for each MB that it was known to have. That doubled with each in a row, but the node had one count, which any small request's success reset.

**Fix.** `runtime/patience.rs` also doubles the time for each kind of transfer: each whole object, and each direction and power of two of a known size. Only a quick success of that kind resets it.

**Test.** `a_slow_transfer_gets_through_while_small_ones_succeed_beside_it` in `runtime/store.rs`.

**Cost.** None. The first tries on a thin link are still wasted, and a single transfer of over ten minutes may still be given up.
