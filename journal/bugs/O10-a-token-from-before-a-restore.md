# Nodes kept a token that a restored etcd never answered

**Found by** a tester of the operator's tools.

**How it showed.** After an etcd with a login was restored from a snapshot, `cluster recover` got no answer from it until every node was restarted.

**Cause.** A token was only replaced when etcd refused it. The restored etcd does not refuse it, but never answers. A node also kept its token after a failed login, which stuck after `auth disable`.

**Fix.** A token is kept only if its call gets an answer that we know. Any other end of the call, a timeout included, drops it.

**Test.** `test_running_nodes_log_in_to_an_etcd_that_is_restored_from_a_snapshot`.

**Cost.** One more login after a call that fails.
