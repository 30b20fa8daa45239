# S56. Quick users starved one on a slow link

**How it showed.** A tester of the fix for [S48](S48-two-users-held-up-the-others.md) found it, and that fix had caused it. On three nodes of 256 MiB, one user sent 4 MiB at 200 KiB/s, while twelve others uploaded at full speed.
The node hung up on the slow user in 19 tries of 19, even when that request was the oldest. Nothing was lost, and no answer was wrong.

**The cause.** To make room, the node looked only at requests that it may hang up on. A quick request that waits for its blob to be copied is not one of them, although it ends in a moment. So the slow one was the only choice.

**The fix.** The node first counts the room that is about to come free, and hangs up only if that is not enough. It counts shares under 3 s old, and those under 8 s old that do not wait for a client.
It also never hangs up on the oldest request of all, even for a younger share that this request holds. One user has at most half of a limit, so the rest is always enough. The slow user is now served at the first try.

**The tests.** Those that name this ID in `crates/node/src/quota/fair.rs`.

**What remains.** When slow clients alone use up a limit, the youngest is still cut off, and must try again.
And a user's further requests come after those of users who hold nothing, so beside a crowd the program's other pieces get 503 and are sent again. An upload of 7 MB at 400 KiB/s took 53 s, against 24 s with no crowd.

**The cost.** A user who holds nothing may wait up to 8 s for younger requests to end, before the node hangs up on an older one.
