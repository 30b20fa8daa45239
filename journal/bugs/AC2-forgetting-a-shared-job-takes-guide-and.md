# AC2. Forgetting a shared job takes guide and confidence from others' finished jobs on its map

**Found by** a tester who attacked the fixes of the cluster. It is open. Its test, which is expected to fail, is in `tests/cluster/test_open_access.py`.

**Kind:** a wrong refusal that cannot be undone by sharing. **Regression** of 924c5a60: 0.6.0 gives both. It may be a choice, since a new submission on that map is refused too, but the manual names only `unshare`.
**Promise:** security.md: "After `unshare`, the jobs that others have submitted on it ... give no guide and no confidence". jobs.md: results stay until *they* are forgotten, and a forgotten job's files stay.

**Steps.** Ada publishes a map, shared with `*`. Bob finishes a job on it. Ada's job is forgotten, which `--forget-after` and `forget --older-than` do by themselves. Bob runs `fetch --confidence`, and opens his guide.
**Expected:** both work, since nobody has withdrawn anything.
**Came:** exit 2 and 403, "... is the result of a job of ada's that is not shared with you". Ada has no job left that she could share again.

**Cause.** `privacy.rs`, `sees_result`, takes `NotFound` for a withdrawal.
**Proposed fix.** Keep a forgotten job's last sharing with the map's owner, and go by that. (Simply allowing `NotFound` would reopen OP8 by `unshare` and then `forget`.) If it is meant to be so, security.md must say that `forget` withdraws too.

**Since AC3 was mended,** this also fails a detached job that was to publish a confidence. A tombstone has no room for a sharing, and the protocol forgets jobs by itself. So the record would have to be made at `unshare`, in a table that recoveries merge.
