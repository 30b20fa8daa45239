# A26. Voters started on logs that had lost their ends

**How it showed.** After a power cut, each voter's write-ahead log had a zeroed page. etcd takes that for the log's end, and started. Two nodes then led at once, each on a member of its own, and `cluster recover` saw nothing to do.

**The cause.** The databases had applied the lost entries, and etcd skips every entry up to that index, whatever it is. So each member left out other new entries.

**The fix.** A node reads from its member's database how much it has applied. If that is more than the newest log has, the member stays stopped. Where that leaves too few, the nodes [recover by themselves](A3-A4-every-voters-log.md), which reads the databases and so loses nothing.

**Test.** `test_logs_that_have_all_lost_their_ends_take_nothing_back`.

**The cost.** The node now reads one value of bbolt's file format. If it cannot, the member starts as before. Only etcd 3.4 was run.
