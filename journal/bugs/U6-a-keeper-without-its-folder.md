# U6. On Ray, a node whose folder was removed never came back

**Found by** a tester of clients.

**How it showed.** It vanished from `cluster.nodes()`, and a second `start` did not miss it.

**The cause.** The keeper opened the log in the missing folder, and the exception ended its thread.

**The fix.** It makes the folder, its lock and the key's file again before each start. Any other such error becomes the node's last words, and is tried again.

**Test.** `test_a_second_start_harms_no_sound_node_and_a_node_comes_back_without_its_folder`.

**Cost.** None.
