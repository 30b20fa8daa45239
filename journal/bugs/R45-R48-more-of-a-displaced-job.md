# R45 to R48. Four more ways to lose a displaced job's results or input

All follow a recovery that has missed a node, and a second submission of other work under the key of a job that only this node knew. The first job is then [displaced](A23-two-jobs-under-one-key.md): it gets a new id. They were found by attacking [R43](R42-R43-the-results-of-rivals.md).

| ID | How it showed | The cause | The fix |
|---|---|---|---|
| R45 | The second job had been forgotten. The node deleted the first one's results, before it could rename them | A forgotten job took all results under its id with it | In a cluster that has ever been recovered, they go only once the node knows every job, and no displaced job is to have them |
| R46 | Results that could not be read for a while never got their new id, and kept their node from leaving | Renaming ended when none could be seen | The node remembers every displaced job, and renames whatever turns up |
| R47 | The node deleted the first job's upload | It heard of the second job before the first one's new id. An earlier leader's word that it knew every job still counted | That word counts only in the session in which it was given |
| R48 | The node could not read its files when it returned. When it could, it deleted the first job | A ledger on disk that had lost to a rival was taken for one that a leader had seen | Unless a leader has checked the whole disk since, the node displaces the job itself, and joins again as a latecomer |

R45 is the same bug as [A33](A33-a-forgotten-rival.md), and a result stays if either fix keeps it. As a precaution, a node also keeps every result that a displaced job might need, for as long as it has not heard of that job's end.

**Tests.** In the simulator: `a_displaced_job_keeps_its_results_although_its_rival_is_forgotten`, `results_that_can_be_read_again_go_to_their_displaced_job`, `a_displaced_job_keeps_its_upload` and `a_job_whose_files_come_back_after_its_rival_is_known_is_displaced`.

**The cost.** After a recovery, `forget` frees a result's disk one message from the leader later.
