# U11. A second `ray.start` ignored other options

**Found by** a tester of clients.

**How it showed.** After a start with `allow_read=[]`, the nodes still read the folder of the first call.

**The cause.** Ray gave the existing supervisor, and dropped the new plan.

**The fix.** The call compares its options with the running ones, and refuses if they differ. It does not restart the nodes, which may have other people's jobs.

**Test.** `test_a_second_start_harms_no_sound_node_and_a_node_comes_back_without_its_folder`.

**Cost.** A script that finds the nodes must repeat their options.
