# Attacking the fixes to access control
<!-- Many bugs at once -->

Somebody who did not write the fixes for S2, S4, S7, S15 and S18 to S23 read them and tried them on local clusters.

**What held.**
- The tests that first showed those bugs.
- A user's detached job replaced a `.tif`, a `.vrt` and a `.zarr`, each with its confidence, night after night: after forgetting, after GDAL had written statistics beside the map,
  after a `chmod` and a backup by hard link, after a change of leader, and after a recovery from one node of four. `examples/nightly.py` never detaches, so owners do not concern it.
- The node's child refused a path outside the roots, a link and `..` to one, `/proc/self/root`, `/proc/self/environ` and its own standard input. A child that replaced a killed one refused a model that had been swapped for a link.
- In Chromium the page went back to the login after a revocation, and its cookie got 401. It works over TLS too.
- Links to a renamed Zarr or to a plain file named `.zarr`, and empty files, gave no way past the owners.
- The launcher for Slurm, with stand-ins for `srun` and `scontrol`.

**What broke.** [S24](bugs/S24-a-sidecar-without-its-map.md), [S25](bugs/S25-a-name-that-is-not-utf-8.md) and [S27](bugs/S27-strangers-on-a-small-node.md) are fixed.
[S26](bugs/S26-a-commit-without-its-record.md) was fixed later. [S28](bugs/S28-hard-links.md) was mended later.

**Tests.** The fixes changed no earlier test. The new tests of owners in a store shared one bucket, which outlives a test, so the one of a dying leader failed if it ran in the same process after another. Each now has its own.

**The second attack** was on S26 and S28 to S30. It found [S31](bugs/S31-a-publisher-that-woke-on-a-leader.md), [S32 and S33](bugs/S32-S33-after-the-last-look.md), and [S34](bugs/S34-a-backup-by-hard-link.md), which the fix of S28 had caused.
The new test of S28 does not demand what the old one did, that a link to a file which anybody may read is refused. That demand was wrong: whoever makes such a link could copy the file instead, and it would refuse ordinary data sets.
For files that the link's maker may not read, which the old test never tried, it is strict.

**The figures of `docs/security.md`** were compared with the code, and agree. The tests on clusters demand the times of a revocation, the room for uploads, and what a stranger may take.
They only showed that the other limits on requests exist, so `crates/node/src/quota/mod.rs` now demands their figures. That two users could keep a node busy also kept the operator out, which was [S37](bugs/S37-two-users-kept-the-operator-out.md).

## The live page, in Chromium

Somebody who had written none of these fixes tried the page on a local cluster. **It held.**

| What was tried | What happened |
|---|---|
| Markup, scripts, `javascript:` and `__proto__` as a job's name, its model's name and its reason; control characters and 250 letters as a model's name | All were shown as text, and no script failed. A right-to-left mark can still turn that text round |
| Such names for users | Markup, spaces and letters outside ASCII are refused. But a user named `..` could not be revoked, which was [S42](bugs/S42-a-user-who-could-not-be-revoked.md) |
| Another user's job | It is shown, as the guide says. With a forged name and role in the local storage the page offers to cancel it, and the node refuses |
| A user's or an operator's session, with and without its CSRF token | It cannot submit, upload, forget, list or change users, or renew itself. Without that token it cannot cancel |
| A page on another port of the same host | Its form gets 403, it cannot read an answer, and it cannot frame ours |
| A revocation, with the page and an event stream open | The stream ended 0.2 s after the command, and the page went back to the login. The cookie got 401 even once the name had a new token |

**S37** holds for requests, and its test fails without the spare ones. What it left open for checks of models was [S41](bugs/S41-long-checks-kept-quick-ones-out.md).

**S41** and **S42** were read, and their tests run. No fault was found. A job whose check is stopped is submitted again for as long as it takes, and a node stops it only once. Only a dry run gives up, after a minute, and says that the cluster is unavailable.
