# T704: useless advice for a change that was not named

**Found by** random histories of updates, in which some `--changed` left out a second edited file.

An update that wakes a tile compares that tile's input with the hash in the proof. If the change there was not named, it is rightly refused, and the map stays as it was. But the message is the one for a file whose size and time hide an edit, and advises touching the files. That does not help, since a named update does not look at them. Without `--changed` the update succeeds.

`wake` in `grid-labeling/src/update/waking.rs` does not know that the update is a named one. Its message now has the advice for both kinds.

`test_a_change_that_is_left_out_beside_a_named_one_gets_advice_that_helps` shows it.
