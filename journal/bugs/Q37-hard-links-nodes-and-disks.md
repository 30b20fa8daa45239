# Q36 and Q37: what the page on security admitted

**Found by** a reader of the promises. We went through each for a leak under the default settings.

| Admission | Outcome |
|---|---|
| Hard links are judged by modes | **A leak, and fixed.** An access list could deny a user what the mode allowed, or let a stranger write to the folder, and a mode such as 604 keeps out the group. Such a file with several names is now read only if nobody but its owner can write to the folder. The lists of NFSv4 and SMB are not read: the server decides who may link there, and every file has one, so to refuse them would refuse all shared data sets with hard links |
| Disks are not encrypted | No leak to a user. A node's folder and the credentials have the mode 700, and no root opens them. A node starts unattended, so its key would lie on the same machine. Only the system's own encryption helps against a stolen disk |
| Nodes trust each other | No fix. Any node may compute any tile, so it must see every job's input. Only the holder of `cluster.key` is a node |
| A flood of handshakes takes a core | No leak, and no fix. A node learns who calls only after the handshake. The cost is bounded |
| Four slow checks keep a fifth waiting | No leak. Nothing tells an endless check from a long one, and [if they took turns none would end](S48-two-users-held-up-the-others.md). Quick checks go past them |
| One user's open files get another refused | No leak. The refusal is 503, which clients repeat. An allowance for each user would let their number decide a node's memory |

**Test.** `a_hard_link_is_refused_where_an_access_list_may_keep_its_maker_out`.

**Cost.** One more system call for each file that a node opens.
