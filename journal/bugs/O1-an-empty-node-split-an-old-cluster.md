# A new node with an empty disk split a healthy cluster of 0.3.0

**Found by** a tester of the operator's tools.

**How it showed.** `cluster recover` against that node made a second, empty cluster, which denied the confirmed jobs.

**Cause.** Only a node with an inherited folder looked for older nodes. Any other took their refusals for silence, and their leader's key for an empty etcd.

**Fix.** Every recovery, an automatic one too, asks every address that it knows for its format, and refuses if one is older. A leader's key that cannot be decoded is an error. A node with another `--cluster-id` no longer passes for an older one.

**Test.** `test_a_node_that_was_never_upgraded_recovers_nothing_beside_one_of_an_earlier_release`.

**Cost.** `cluster recover` takes up to 4 s longer if some machine is silent.
