# W59. A map without its log is anybody's input

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** One user's job published a map, and the folder `.seamline` beside it was removed. Another user's job with that map as its input was then admitted. With the folder it is refused.

**The cause.** The log in that folder says for whom a map was published. Without it the map looks like a copy, which any user may read.

**The options.**

| Option | Why not |
|---|---|
| Write the owner into the map | A `.tif` has the same bytes wherever its job ran, and a `.npy` has no place for it |
| Refuse every map without a log | Every copy and every moved map would have to be uploaded, even by its owner |
| Keep each published name among the users' rows | Those are one value in etcd, and would grow without end |

**The fix.** A job's description has the hashed names of its outputs already. Where the log knows nothing of a file, the last job that has published under that name now counts as its author.

**What is left.** Once the job is forgotten and the log is removed, both records have been deleted on purpose, and the map is a file like any other. A file that somebody else puts under that name stays private to that job too, so the program uploads it.

**The test** is `test_a_map_stays_private_without_its_log`.
