# U502. A script with keys, run again, takes the corrections out of its map and fails

**Found by** a tester of clients.

**Kind.** Other, in plain use: OUT is left as the uncorrected map, and the script stops with exit 2.

**Promises.** 21 ("every request is safe to repeat"), and the help of `--key`: "so that a script can safely be run again".

**How it shows.** Run this twice, with no input changed:

    seamline label s.tif --scores logits -o map.tif --key a --cluster
    seamline label s.tif --scores logits -o map.tif --update --pins p.tif --key b --cluster

The second time, the first line writes the uncorrected map over the corrected one. The second line is then refused: "that key belongs to job ..., which has another model, settings, engine or output, or has been forgotten". OUT stays without its pins.

Two more scripts get that refusal on their second run, though their maps stay right:

- With `--detach`, a map and two updates. The first update is refused once the second is in place.
- One step's output is the next one's input, such as `-o y1.tif --key a` and then `--previous y1.tif --key b`, under a root. Outside the roots it passes, since an upload is known by its content.

**The cause,** by reading. A repeat without `--detach` publishes its answer as a new version with a new time, even if OUT holds those very bytes, or an update of them. The next step's model then has another stamp, or its plan another parent. `repeat_update` in `cli/src/commands/run/update.rs` recognises a repeat only while that update's own map is at OUT. V9 and X246 tried only one command at a time.

**The fix.** Each commit records a *lineage*: a name for its answer, after those of the maps that updates have made it from. A command whose key or state folder had its job already writes nothing if each of its files is unedited and has that job's answer in its lineage. An update that is no longer the last is compared with its job, and not with the map at OUT.
If the map has been updated and the confidence is gone, the repeat is refused, since it could only write both. In Python, the result of a repeat whose map has been updated raises when its labels are read, as any replaced map's does.

| Option | Why not |
|---|---|
| Skip the write only if OUT has the same bytes | The first step would still undo the updates |
| Walk back through the log's versions | A restored version keeps its update's name, but not its place after its parent |
| Leave OUT alone under a new key too | A user could not start a map afresh |
| Name an answer by its provenance | That has the input's version, which an uploaded job does not depend on |

**The cost.** A command with a key lists the cluster's jobs once more. A lineage keeps the first map and the last 127 updates, and the repeat of an earlier update is refused as before. `learn --validate` still writes its weights again.

**The tests** are in `tests/cluster/test_scripts_with_keys.py`.
