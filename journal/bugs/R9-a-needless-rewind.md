# R9. A rewound job was out of reach although its copies were back

**How it showed.** Most machines were down just after a job's end, so it was rewound. The input was removed, the machines returned, and `fetch` waited for ever.

**The cause.** A rewind ended only by success or by failure, and a missing input is neither.

**The fix.** The leader gives up the rewind of an ended job once every shard of the earlier run is on some node again.

**Test.** `a_result_whose_copies_are_back_can_be_fetched_although_its_job_was_rewound`, in the simulator, which kills exactly the replicas of one shard and waits for the rewind.

**The cost.** A job's ledger has one more number.
