# R34. A refused request could take effect after 4,096 other refusals

**How it showed.** By reading. The leader [remembers its last 4,096 refusals](R16-a-refusal-that-did-not-last.md), so a repeat that came later than that was taken for a new request.

**The fix.** A node's requests now have rising numbers. When the leader drops a refusal, it keeps the highest number that it has dropped for that life of that node, and acts on no change with a number up to it. It tells the client to ask again.

**Test.** `a_refused_change_is_never_acted_on_however_many_refusals_follow`, in `protocol/src/control/leader/requests.rs`.

**The cost.** None. No format changes.
