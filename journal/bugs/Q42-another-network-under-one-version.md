# `predict` kept another network's windows under the same version

**Found by.** A tester of known issues.

**How it showed.** A changed function with an unchanged `version=` got the old network's store back, where the two agreed on the window that was compared.

**Cause.** A version vouched for the network, so only one window was made again. A retrained network differs on every window, and was noticed. An edit such as a mask for clouds was not.

**Fix.** A version vouches only together with a fingerprint of the user's code and of the values that it refers to. Another fingerprint refuses nothing: all windows are compared, and if they agree, the store records the new one in a numbered log. Only the last entry counts, since a network that returns has not been compared with what its successor added.

**Wrong turns.** We twice left this open, because such a digest [had failed before](../resuming-a-network.md). But there it vouched by itself, so each thing that it missed was a wrong answer. Here it only adds doubt. We also thought of a synthetic window with every value, which would show the network an input that the user never gave. And of comparing a thousand windows always, which settles nothing for a large store.

**Still open.** The fingerprint sees no file that the function reads, and nothing inside a library's object but arrays and PyTorch's modules. Two functions may differ on any one window alone, so only a check of all can be sure. That is what a call without a version does, and it costs as much as a new run.

**Tests.** `test_predict_notices_another_network_under_the_same_version`, and `tests/python/test_changed_networks.py`, whose last test is expected to fail. Three older tests counted calls through a new wrapper, and one stopped a run through an attribute. They now do so through objects that the fingerprint does not enter, with the same counts.

**Cost.** One full comparison after any edit of the function, even a harmless one, and for the first resumption of an older store. A function that refers to a clock's reading pays it every time. A run makes four more requests to the store.
