# A reason by construction
<!-- The cluster: Where to time a job that stands still -->

A job that gets no further has to say why within 30 s. That promise was mended case by case through three releases, and eight of the nine last records of 0.6.0 still failed the check. The leader had a clock, each lease had one, and a new leader inherited both through the view, with a correction for the two machines' times of day. All of them measured something other than what a client sees.

## The design
The node that makes an answer decides (`gateway/standstills.rs`). It keeps the furthest round, progress and percent published that it could show of each job, and since when. After 24 s without a rise, every answer has a reason. The leader only supplies the words, and without those the node says that it waits for word from the leader.

- **A node never shows less progress than it has shown.** Otherwise it could see a rise that was lost again before any client asked, and restart its clock for nothing.
- **It uses both of its clocks.** The protocol's own skips the time for which a node was frozen or starved, and that is when the promise broke.
- **A node that has just started** has seen nothing. If the job's last round is over 24 s old, it gives a reason whenever the leader has words.
- **Progress has steps of a millionth,** where it had thousandths. Otherwise a huge job on a small cluster would now be called paused while it works. It also [counts tiles by their data](bugs/KN46-progress-counted-empty-tiles.md).

This deleted the inheritance of standstills and of leases' clocks, the time of day in the leader's news, and the times in the view.

## What stays, against the plan
- **The leader still notes its last step,** but only to save work. The words take a look at every shard, so it finds them after 8 s without a step. If that clock is wrong, the reason is vaguer, and no later.
- **The publisher still waits 20 s before it passes a complaint on.** That chooses words too: a complaint is shown at once, and most pass.

## An option that lost
The review proposed that a node which has just started always gives a reason until it sees a rise. Clients take a reason for a pause, so each restart would have shown a healthy job as paused.

## What it does not cover
The promise holds for each node by itself. A node that hears of a step ten seconds late also gives its reason ten seconds later than the others.
