# S57. Large requests with long checks cut each other off for ever

**How it showed.** A tester of the fix for [S48](S48-two-users-held-up-the-others.md) found it, and that fix had caused it. On a node of 256 MiB, three users each sent a body of 1 MiB, for a model that takes 16 s to open.
They repeated their requests as the program does, and none was served in 75 s.

**The cause.** The node may hang up on a request that has held memory for 8 s. The oldest gets there first, and was then the only choice. Its next try cut off the next oldest.

**The fix.** It is that of [S56](S56-quick-users-starved-a-slow-one.md): the node waits for the younger requests, and never hangs up on the oldest. The three users are now served after 25, 41 and 41 s.

**The test.** `a_long_check_is_not_cut_off_just_because_it_is_the_first_to_linger` in `crates/node/src/quota/fair.rs`.

**The cost.** While others wait, younger checks are still cut off after 8 s and lose their work, so they may finish only one at a time. Five such users took 67 s in all, against 49 s before S48.
