# Q33: a revoked token on a node that is cut off

**Open. Found by** a reader of the promises, in the page on security.

A node without a leader cannot learn of a revocation, and goes on showing that token the statuses that it could see before. It shows nothing newer, and no result.

No fix has been tried. The only one is to show users nothing without a leader. That conflicts with the promise that a job says why it has paused, which matters most just then.

`test_a_node_that_is_cut_off_shows_a_revoked_viewer_nothing` is expected to fail.
