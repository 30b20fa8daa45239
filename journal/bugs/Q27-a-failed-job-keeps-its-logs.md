# Q27: a failed job that has lost copies keeps its logs

**Open. Found by** a developer, by reading.

A job is archived only once it is verified, which takes a whole log of every shard. One that has failed on a changed input cannot make a lost log again, so the rest take room until it is forgotten.

No fix was tried. Archiving would discard logs that a returning disk may yet complete. `a_failed_job_that_has_lost_copies_is_archived` is expected to fail.
