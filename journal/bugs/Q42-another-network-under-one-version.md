# `predict` kept another network's windows under the same version

**Found by.** A tester of known issues.

**How it showed.** A changed function with an unchanged `version=` got the old network's store back, where the two agreed on the window that was compared.

**Cause.** A version vouched for the network, so only one window was made again. A retrained network differs on every window, and was noticed. An edit such as a mask for clouds was not.

**The first fix.** A version vouches only together with a fingerprint of the user's code and of the values that it refers to. Another fingerprint refuses nothing: all windows are compared, and if they agree, the store records the new one in a numbered log. Only the last entry counts, since a network that returns has not been compared with what its successor added.

**Wrong turns.** We twice left this open, because such a digest [had failed before](../resuming-a-network.md). But there it vouched by itself, so each thing that it missed was a wrong answer. Here it only adds doubt. We also thought of a synthetic window with every value, which would show the network an input that the user never gave. And of comparing a thousand windows always, which settles nothing for a large store.

**What it left.** The fingerprint saw no file that the function reads, and nothing inside a library's object but arrays and PyTorch's modules. Two functions may differ on any one window alone, so only a check of all can be sure. That is what a call without a version does, and it costs as much as a new run.

**Settled by removing it.** The fingerprint bred four more bugs (X403 to X406), cost a full comparison after every harmless edit, and still could not be relied on. Users who had seen it catch one change would trust it with the next. Now there are two plain cases. Without a version, which is the default, every stored window is made again and compared, so none can be stale. A version is the caller's word that the network is the same, and one window is checked. Stores of 0.5.0 resume as before, and their log of fingerprints is ignored.

**Cost.** A caller who edits a function and keeps its version is now caught only if the checked window changes.

**Tests.** `test_without_a_version_a_change_that_shows_in_one_dull_window_is_noticed` and `test_a_version_alone_vouches_for_a_function`.
