# U9. Ctrl-C during a validation left the weights replaced

**Found by** a tester of clients.

**How it showed.** The call raised `KeyboardInterrupt`, and the earlier `weights.json` was gone.

**The cause.** The weights were published first, and validated from OUT.

**The fix.** They are validated from a private copy, and published afterwards. A validation that fails for another reason still publishes them, so that no training is lost.

**Test.** `test_weights_are_not_published_before_they_are_validated`.

**Cost.** The weights appear later. A local command without `--state` that is killed while it validates loses its training.
