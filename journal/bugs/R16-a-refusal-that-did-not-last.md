# R16. A refused request took effect later

**How it showed.** `forget` of a running job was refused. Its owner cancelled the job, and it vanished. In seed 4009104399 a refused submission started later.

**The cause.** A node repeats a request until it has the answer, and the leader knew a repeat only until it had answered.

**The fix.** The leader remembers its last 4,096 final refusals of changes, and repeats them. [An older request is not acted on](R34-more-refusals-than-are-remembered.md). A request names the term that it is meant for, and no other leader acts on it. A node asks a new leader under a new number,
so it cannot pass on the old leader's refusal while the new one acts.

**Tests.** `a_repeat_of_a_refused_request_is_refused_too`, in the simulator, and that seed.

**The cost.** The wire format changes. The leader keeps up to about a megabyte of refusals.
