# P602: After two updates at once, a map could never be updated again

**How it showed.** Once, in the promise check. Of two updates of a `.tif` in moto's store, the first succeeded. The second was told that it was "an update of another map", and its 649 repeats that "Seamline has published no map there".

**The cause** had two halves.

1. moto checks `If-None-Match` and then writes, without a lock. Of 1,000 pairs of requests for one new key, both succeeded in 3. So the second writer's claim could overwrite the record of the first's install. The log then said that the install was pending, while the first writer had already removed its parts.
2. The next installer found no parts, and recorded the version as lost, although it was at OUT. An update took a lost version for none at all.

With that overwrite staged, 0.5.0 gives the very same message. The run's own records are gone, so it is not proven that this is what happened there. The second half needs no faulty store: a writer that is killed just before that record, and a rule that expires the drafts, will do.

**Wrong guesses.** That a hedged write lost its condition: it is sent with its headers. That the loser's clean-up removed the winner's files: it touches only its own claim's. That an error was read as "absent": one was, since a last record that was listed and then not found meant an empty log. That gives the same message, but only while the store fails. It is an error now.

**The fix.** A lost version is a parent like an edited one: the update reads the labels at OUT, and goes on if they are those of its proof. Otherwise it says that the version was lost. Our wrapper of moto now makes conditional writes take turns, after which 0 of 1,000 pairs both won.

**Tests.** `test_two_updates_survive_a_store_that_lets_both_make_one_record` and its neighbours.
