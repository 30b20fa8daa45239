# L601. A job's description outgrew its submission

**How it showed.** `learn --scores` with 180 classes ended with "a submission may have at most 1048576 bytes", even in one process. With 128 hidden units the plan has about 773 kB of floats, which base64 and the gate take past the limit. Weights for `label`, a warm start, a legend and the list of scenes all count against the same megabyte, and so does the body of an HTTP request.

**Why there is a limit.** Every node keeps every job's submission in memory, and etcd keeps it too.

| Option | For | Against |
|---|---|---|
| Shrink the plan: 134 kB of it are a matrix that is nearly the identity | Small | 255 classes would still not fit, and it changes a stored type |
| Raise the limit | One line | etcd takes about 1.5 MiB in a request, and each node's records would grow with it |
| Give each large field its own blob | The rest of the spec stays readable without any | Plans, gates, weights, legends, records and lists of files each need it, in the request, the spec and the answer of `best`. The next large field would be the next bug |
| **Move the whole text into blobs if it does not fit** | No field knows of it, and no stored type changes | Such a job's result needs its blobs to be read |

**Fix.** `job::Overflow` is `{"in_blobs": [names]}`, and stands for a request's body or for a spec. A node puts a long spec into blobs when it checks the request, and names them in the submission. So they are kept, copied into the store and recovered like any uploaded input. Whoever reads one reserves the memory for parsing it from the allowance for opening files, so the limit now follows the node's memory.

A spec stays in its submission as long as it fits. A lower threshold would spare the budget for records, but would make more results depend on blobs.

Two smaller limits rested on the first. A spec of over 480 KiB did not record its model for later engines, and now every spec does. The record of scenes could take 24 MiB once parsed, and may now grow with the text of its names.

**On a real network's scores.** Twelve scenes of 512 x 512 pixels of Dubai held a U-Net's probabilities for 180 classes, as `predict` stores them. The classes are made-up subclasses of five, and the annotations were derived from the data set's masks. 0.5.0 refused them. Three core nodes and two workers of two threads each, with a store in MinIO on one busy machine, learned from them in 88 s, of which the job took 57. One process wrote the same file. On two held-out scenes the accuracy rose from the network's 0.711 to 0.750, and the mean IoU from 0.132 to 0.143. These are single runs.

That job ended at the default limit of 200 rounds. With `--max-rounds 600` it converged in round 324, so such a night needs that flag, or the nightly script will not publish it.

**What is left.** A submission still lists its blobs, so an upload has at most 9,000 pieces, and so at most that many scenes. Scenes that the nodes read in place have no such limit.

**Tests.** `tests/cluster/test_large_descriptions.py`.
