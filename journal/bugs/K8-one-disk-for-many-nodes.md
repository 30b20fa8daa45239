# K8. `cluster up` counted one disk once for each node

**How it showed.** On 700 MB, three nodes admitted a job of 1.6 GiB. It filled the disk, and etcd died.

**The cause.** Each node took nine tenths of what was free.

**The fix.** `cluster up` tells its nodes how many they are. They leave a tenth of what is free, or 160 MiB for each member of etcd if that is more, but at most three quarters of what is free, and divide the rest.

**The test.** `test_budget.py::test_the_nodes_of_one_host_share_its_free_disk`.

**The cost.** A local cluster admits less than it did. After `cluster add`, the older nodes keep their shares until they restart.
