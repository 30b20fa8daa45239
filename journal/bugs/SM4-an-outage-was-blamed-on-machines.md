# SM4. A store's outage was blamed on missing machines

**Who found it.** A tester of the main job under faults, on 128 nodes of separate machines.

**How it showed.** For about five seconds of each outage, nodes said "3 replicas need 3 machines up and in touch", with all 128 up.

**The cause.** A node gives a reason 12 s after the last commit, and guesses at machines if it knows nothing better. It named the store only 12 s after its own requests had begun to fail, and a node without work makes none.

**The fix.** The reason gives the store's last error, however young. A core node, or one with clients, probes the store once commits are 6 s late, so that it knows by then.

**The test.** `test_reasons_in_an_outage.py`. The simulator cannot show it: its leader goes on committing while its bucket is down.

**What it cost.** Three requests every 4 s from each such node, while there is no leader.

**The rest.** The leader also stepped down when the store failed, though no other node could do better. It now [stays, and tells the nodes why nothing is saved](../a-leader-that-stays.md).
