# U211. On Ray, a `data` folder that could not be made was never recovered from

**Found by** a tester of clients and access.

**How it showed.** After a `start` with such a folder, one with a good folder was told that the nodes were running with the bad one. A machine that joined before its disk was there never got a node, and nothing said so.

**The cause.** A keeper took its folder in its constructor, and Ray does not restart an actor whose constructor raises. The supervisor kept the dead handle and hid its errors. `start` cleaned up only after one kind of exception, in one of its steps.

**The fix.** To take the folder is part of each attempt to run the node, and its failure is the node's last words. The supervisor replaces a keeper that Ray has given up on, and reports it meanwhile. `start` stops what it has started after any exception. It creates the cluster only once enough machines have their folders, so a failed `start` does not use up the one creation.

That also ends a wait without limit, which an earlier tester had seen once: a `start` on folders that another cluster's keepers hold now fails at its `timeout`, and says why.

**Tests.** `test_a_folder_that_cannot_be_made_is_named_and_can_be_mended` and `test_a_keeper_that_ray_has_given_up_on_is_replaced_and_its_disk_stays_its_own`.

**Cost.** The supervisor calls each keeper once a second.
