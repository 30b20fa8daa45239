# A41. A salvage that was cut off after two seconds was not tried again

**How it showed.** In a recovery, a voter reads its old member's data with an etcd of its own. That process was killed, as the kernel does when memory is short, while it gave the reports of a job of 4,200 rounds.
The node set the sound data aside as unreadable, and the recovery went on without those reports. An earlier kill would have left out jobs and users, if no mirror had them.

**The cause.** A salvage was repeated for two seconds from its start. A large one takes longer than that, so it had only one try.

**The fix.** The two seconds count from the first failure. An etcd that has not answered for half a minute is not tried again, as before.

**Test.** `a_salvage_that_is_cut_off_late_is_repeated`, in `crates/node`.

**The cost.** Large data that is really damaged is copied and tried twice before it is set aside.
