# H53. A cluster's own files were taken for absent when they gave errors

**How it showed.** While `cluster.json` gave EIO, `cluster up` wrote a new one in its place, with another id and other addresses.
While an old member's data gave EIO, a recovery neither salvaged it nor named it as unread, and its folder was due to be deleted.

**The cause.** `Path::exists`, as in H38. A member's folder was also deleted if it could be neither read nor set aside.

**The fix.** Those errors are passed on, as are those in the search for old members, in wiping one, and in dropping an order to create a cluster. Only a folder that has been salvaged, or has no data, is deleted.

**The tests.** Those that name this ID in `tests/cluster/test_authority.py`.

**The cost.** A node that cannot list its folder of etcd's members does not start its protocol until it can.
