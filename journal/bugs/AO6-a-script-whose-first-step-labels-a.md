# AO6. A script whose first step labels a window into OUT cannot be repeated

**Found by** a tester who attacked the fixes of repeats and restores. It is open. Its test, which is expected to fail, is in `tests/cluster/test_open_repeats.py`.

- **Kind:** broken promise, exit 2; nothing is lost. **0.6.0 has it too**, but did not promise this.
- **Promise:** updating.md, "a repeated step leaves it alone, whatever map is there by then".
- **Steps:** `label a.tif --window 0,0,32x32 -o map.tif --state trial`, `label a.tif -o map.tif --state whole`, and both again.
- **Came:** "it holds a map of 64x64 pixels, of which the new one is only a part ... give --overwrite".
- **Cause:** `Outputs::claim` checks the occupant before the logs are asked whether the step has committed.
- **Proposed fix:** hold that refusal back if `to.knows(step)`, and raise it only if something is to be written.
