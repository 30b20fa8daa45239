# KN72. A publisher waited twice for a silent store, and a long log was listed by tokens

**Who found it.** The check of the promises of 0.6.0 showed the first after a commit. Both were then found by reading.

**How it showed.** A job stood in `publishing` for 31 s. And MinIO can hang on a listing's token, however often that is repeated.

**The cause.** A publisher whose storage had been silent for 15 s could not tell the leader, since there was none just then. It began anew, and waited another 15 s. A listing went on from its last key only if it was recursive, and that of a log's records is not.

**The fix.** The publisher only repeats that it gives the lease back. A page of a folder's entries is asked for by the last key, unless the page before has ended in a folder. So a folder of over a thousand folders still takes tokens: a key beyond a folder would lose entries in silence if a store sent its folders out of order.

**Tests.** `test_a_publisher_whose_storage_was_silent_while_the_cluster_was_away_only_gives_its_lease_back` and `test_a_long_log_needs_only_one_way_to_its_next_page`.

**The cost.** The lease moves even if the storage has come back meanwhile.
