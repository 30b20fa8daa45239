# Open: `predict` keeps another network's windows under the same version

**Found by.** A tester of known issues.

**How it showed.** A changed function with an unchanged `version=` got the old network's store back, where the two agreed on the window that was compared.

**Cause.** A version vouches for the network, so only one window is made again.

**Why it is open.** No fix was built. To compare all windows is what a call without a version does, and would leave a long run no way to resume. A digest of the function [has failed before](../resuming-a-network.md), and would take the same network in another wrapper for a new one, which the tests of resuming forbid.

**Test.** The last one in `tests/python/test_two_meanings.py`, which is expected to fail.

**A second look.** Two functions may differ on any one window and no other, so no check of fewer than all windows can be sure. A check of all costs as much as a new run, for a resumption and for an update alike. So the choice is between this bug and the promise that those run the network only where something is missing or has changed. Nothing was changed.
