# R33. A node whose files were away said that it had handed over

**How it showed.** With one replica, a node's files vanished, as on a volume that is unmounted. `cluster leave` succeeded and removed the node, although no other had its results or its uploads.

**The cause.** A file that gave errors kept a node from writing `handed-over`, and one that was missing did not. Nor did one that came back between the node's departure and that note. The command also took a folder that had vanished for one that the operator had deleted.

**The fix.** A missing segment counts as one that cannot be read. A missing upload is let go only if a majority of its replicas have it. Otherwise the node still leaves, but exits with an error and its disk is kept.
A node that was running when it was asked must have written the note.

**Tests.** `test_keeping`: a node whose last copies are away. `a_node_whose_volume_is_away_does_not_say_that_it_has_handed_over`, in the simulator.

**The cost.** If a segment is really gone, `cluster leave` is refused once, even where others have all its copies. Start the node again, and ask again.
