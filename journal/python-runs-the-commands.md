# Python runs the program's own commands
<!-- For its users: How a library gives the same bits as the program -->

**The problem.** The wheel must give the same bits as the program, for three jobs and some forty settings that were still
being added as it was written. It must also release the interpreter's lock, honour Ctrl-C, and take arrays of any stride.

## Options
| Option | Why not, or why |
|---|---|
| Start the program as a child process | Simple, and Ctrl-C is free. But an array would have to be written out first: 2.9 GB for 2000 x 2000 x 180 floats |
| Bind the client and the job types, as most wheels do | Every setting would be declared three times, and the order of checks, claims and uploads twice. A first sketch of this grew a second copy of `run` |
| **Make the commands a library, and run them on a thread** | Chosen. Keywords become flags; what a command would print goes down a channel. The native part is 150 lines, and knows no setting |

Only the chosen one was built. Its costs: messages speak of `--flags`, which Python rewrites as `keywords=`; a result
that is wanted in memory goes through a temporary `.npy`; and a command finds its host in a thread-local variable. The
typed keywords are a list of their own, which a test holds to `--help`.

## Arrays are one more raster format
`array://NUMBER` names an array that this process has lent. So scores, guides, pins and features all take arrays with no
code of their own, floats are quantised by the code that reads GeoTIFFs, and a cluster gets them by the ordinary upload.
The number is random so that `state=` can never resume a job on another array.

## Ctrl-C
The first plan was to check a flag whenever the job reported something. A client that waits for a dead cluster reports
nothing, and could have submitted its job minutes after the user gave up. So every wait of the client now races an
`Interrupt`.

## Ray
Ray's head is a single point of failure, so it only launches. One detached actor on each machine runs one node and holds
its standard input: a child that watches that pipe dies however the actor does. The seeds are chosen once and kept in
the user's folder. Choosing them again at each start would let three machines with empty disks found a second store.
