# C4: a key's job was not found once its model went another way

**Found by** a tester who recorded clients under faults.

**How it showed.** A model was uploaded, since one node could not read it. That node died, and the same command with the same key was refused as "another model". So was the reverse.

**Cause.** The client decides afresh whether to upload, and the leader compares specs, of which a shared one never equals an uploaded one.

**Fix.** A job's description records hashes of its task, its output, its files' description and its upload. An upload tells how its files would have been described. Before a node passes on a refusal, it looks whether the key's job has the request's hashes. Two uploads are always compared by their content.

We first meant to send the model the way that it went the first time. But by then no node may be able to read it.

**Tests.** The first two in `tests/cluster/test_repeated_commands.py`.

**Cost.** About 200 bytes in a job's description, and one question to the leader when a check fails. A job of an earlier build has no hashes, and is compared as before.
