# H113. A job that was publishing a confidence failed for good in an upgrade

**Who found it.** A tester of the operator's tools.

**How it showed.** A detached job was `publishing` when the last nodes of its engine restarted with a new build. It failed with "start nodes of the job's build again", and to do so changed nothing. Neither file was ever written.
The same happened if the input's mount was away for a few seconds.

**The cause.** A confidence is made from the model. The publisher gave up once every node that was up had said that it could not paint, and did not tell a lasting reason, such as a changed input, from one that may pass.

**The fix.** A painter marks the complaints that may pass, which are those for which a running job pauses. If all nodes have such a complaint, the publisher says so in the job's status and asks them again. So does a client that has submitted the job and waits for it.
`fetch` still fails at once, and so does a job whose input has changed or kills its reader.

**Tests.** `test_a_job_waits_to_publish_its_confidence_until_a_node_can_read_its_model` in `tests/cluster/test_upgrades.py`.

**The cost.** If the engine or the input is gone for good, the job stays `publishing` until it is cancelled, and later jobs with the same output wait behind it.
