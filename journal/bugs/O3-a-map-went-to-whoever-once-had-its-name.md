# After an upgrade, a map went to whoever once had its name

**Found by** a tester of the operator's tools.

**How it showed.** Under 0.3.0 Ada had published a map, which was removed, and Bob had published under its name. After the upgrade Ada's job replaced Bob's map.

**Cause.** The conversion kept each owner's names, and dropped the stamps that tell one file of a name from the next.

**Fix.** The stamps are converted too, and a map without a log is a user's only if it has one of theirs (`node::unlogged`). Where no stamp can be compared, nobody else may ever have had the name. That is so for a `.vrt`, whose pieces must also be a job's, and in a cluster that 0.4.0 has converted. Such a cluster has lost the stamps for good, and still cannot tell a user's map from one that a command of 0.3.0 has put in its place. The replaced map is then kept as version 0.

**Test.** `test_a_map_is_not_given_to_whoever_once_had_its_name`.

**Cost.** An old single file on a disk is read to its end at each check, until it has first been replaced. Only an operator's job can replace an old `.vrt` whose name two users have had.

**A second look at the rest.** The pieces of a `.vrt` of 0.3.0 say whether a job wrote them, which could stand in for the stamps. But a cluster of 0.2.0 has the very same rows, and its jobs numbered their pieces at random, so half of its users' maps would be taken from them. A job's time of publication is gone once it is forgotten. To refuse every map without a stamp would break what the guide to upgrading promises. So it stays open, with an expected failure in `unlogged.rs`.
