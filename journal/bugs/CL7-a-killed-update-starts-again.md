# CL7. A killed update of `predict` started again

**Found by** a tester of the clients.

**How it showed.** An update that was killed at its 200th window of 256 made all 256 again.

**Cause.** Stamps were saved every 1,024 windows, and an update removes each window without one.

**Fix.** An update saves them every five seconds, and also once they are 32 and an eighth of those saved so far. A stamp before each chunk would have doubled the requests. [The design](../fencing-the-writers-of-predict.md) has the cost.

**Test.** `test_a_killed_update_keeps_most_of_its_windows`.
