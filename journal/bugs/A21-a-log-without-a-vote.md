# A21. The log of a member without a vote could not be salvaged

**How it showed.** etcd's leader sends an entry while it writes it, so a power cut can leave a member's removal in that member's log alone. Too few of the others may then start, and the automatic recovery had no witness.
Staged on four real nodes, the cluster waited for the operator although every disk was back; with the fix it resumes by itself. `cluster recover` could not read such a log, nor a learner's, though either may have what no other survivor has.

**The cause.** Started alone, a learner never elects itself, and a removed member stops at its removal.

**The fix.** The copy that is salvaged is first given to a member that no entry names, which `--force-new-cluster` adds as the only voter. Any log can now be the witness, so the rule that chose one apart from the newest log is gone,
with its test `a_learner_is_no_witness_though_its_log_is_the_newest`. The model check demands as before that the witness has every commit.

**Tests.** `the_data_of_a_member_without_a_vote_can_be_salvaged`, on the real etcd, and `the_only_log_that_has_its_members_removal_is_complete`.

**The cost.** Such a log is written once more when it is salvaged. Only etcd 3.4 was run.
