# The user's own etcd was never converted if every disk was new

**Found by** a tester of the operator's tools.

**How it showed.** After an upgrade on empty disks the nodes said that etcd held no cluster, and neither `create` nor `recover` helped.

**Cause.** A node decided by its own folder whether etcd needed converting.

**Fix.** Any node that reads a leader's key in another format converts etcd. It may not know the old nodes, so it first needs that key to stand still for 5 s.

**Test.** `test_the_users_own_etcd_is_converted_though_every_disk_is_new`.

**Cost.** Those 5 s, once.
