# U16. Equal calls of `learn` wrote different bytes

**Found by** a tester of clients.

**How it showed.** `made_from.data.source` was the call's temporary folder.

**The cause.** Python named the origin of arrays only for maps.

**The fix.** It does so for scenes and graphs too, and the weights record that.

**Test.** `test_equal_scenes_give_equal_files_of_weights`.

**Cost.** None.
