# W59. A map without its log is anybody's input

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** One user's job published a map, and the folder `.seamline` beside it was removed. Another user's job with that map as its input was then admitted. With the folder it is refused.

**The cause.** The log in that folder says for whom a map was published. Without it the map looks like a copy, which any user may read.

**Open.** No fix was tried.

**The test,** which is expected to fail: `test_a_map_stays_private_without_its_log`.
