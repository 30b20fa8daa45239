# AO5. An update with `--changed` that 0.6.0 has run under `--state` can no longer be repeated

**Found by** a tester who attacked the fixes of repeats and restores. It is open, and has no test yet.

- **Kind:** a script stops with exit 2; nothing is lost. **A regression**, which PB3's journal names as a cost, and upgrading.md allows ("cannot tell"). But `+repeats.fixed.md` says "Any update can be repeated, however old", and no note for users has the exception.
- **Steps:** with 0.6.0, `label ...`, then `label ... --update --pins P --changed pins --state fix` (twice: exit 0). Repeat the second with this build.
- **Came:** "fix holds a job of another engine ... name an empty folder". To follow that advice with the old pins undoes later corrections. The same step without `--changed` is recognised.
- **Cause:** `plan_again` gives up if `is_named && asked.is_none()`.
- **Proposed fix:** for `--changed pins` there is no doubt if the old plan's suspects came only from pins; otherwise state the exception in the changelog, and say "this step has published already" in the refusal.

**For `--changed pins`** the lost focus is the hull of the plan's heirs, unless the update wrote a confidence or a certificate. A test needs such a state folder of 0.6.0, which the corpus lacks.
