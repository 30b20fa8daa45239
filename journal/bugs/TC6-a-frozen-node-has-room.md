# TC6. While one node was frozen, an upload got a final refusal for disk

**Who found it.** A tester of the core.

**How it showed.** Of three core nodes one was small. With a large one frozen, `label --upload` exited with 3 and advised to forget old jobs.

**The cause.** Only the nodes that were up counted as possible keepers.

**The fix.** While the core members that are down would make up the quorum, the answer is that the upload waits for them, and the client asks again.

**Test.** `an_upload_is_too_large_only_if_the_nodes_that_are_down_could_not_help`.

**The cost.** An upload that the absent node has no room for either is refused only once that node is back, or is no member any more.
