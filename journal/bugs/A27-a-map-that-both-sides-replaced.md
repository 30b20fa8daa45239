# A27. A map that both sides of a recovery had replaced could lose its owner

**How it showed.** By reading [A20's fix](A20-merged-owners.md). Both sides publish under one name, as a nightly job does. If the side that has published fewer files publishes last, the merge keeps the other side's record. The file then has no owner, and its user's next job is refused.

**The cause.** Of two records for one name, the one with the higher serial counted, but each side counts for itself.

**The fix.** Records are kept by name and by 16 bits of the cluster's identity, and the file's stamp says which applies.

**Test.** `a_file_that_both_sides_have_replaced_is_still_its_users`.

**The cost.** Three bytes for each record, which is a new format. A name that is used again after a recovery takes one more of the 8,192 records.
