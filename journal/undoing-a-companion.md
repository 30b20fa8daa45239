# Undoing a companion
<!-- Data in and out: How a confidence whose map never comes is taken back, by anybody, without stopping another writer -->

[One commit for all outputs](one-commit-for-all-outputs.md) has replaced this design.

## The problem

A confidence has a log of its own, and is committed before its map. [Q39](bugs/Q39-a-map-and-its-confidence.md) and [X244](bugs/X244-a-failed-run-and-its-confidence.md) left it beside the old map in four ways: its own install failed, its job was refused or cancelled, the old map had none, or the undo failed too.

The undo was an ordinary restore in one branch of the command. Only that process knew that it was due. And a restore claims last, so it overtakes every writer that is under way, which is why jobs did without.

## The design

1. The companion's version records its map's claim. Once that is withdrawn, anybody can tell that it is an orphan.
2. One function undoes orphans: for a command that fails, for a node that abandons an output, and for `versions`. It passes over earlier orphans, and leaves a file that somebody has edited.
3. An undo keeps the orphan's *rank* in the order of writers. Whoever could have replaced the orphan can replace the undo.
4. If there was nothing before, the undo is a version without files. The orphan is kept, as any replaced version is.

| What lost, on paper | Why |
|---|---|
| Commit the map first, and let its install commit the companions | A companion can be refused too, by a foreign file or a later writer. Then the map would need the undo |
| Let a cancel come too late once the confidence is committed | A refusal still needs the undo, so it is a second mechanism |
| Commit the undo under the orphan's own claim | That claim has ended, so anybody may delete its draft, and its signature no longer stops late requests |
| Count an overtaken map's companion as an orphan | Two clients of one job both succeed though one is overtaken. So only the run itself may conclude that |

## What it leaves

A kill between the two commits still needs `versions`. No undo is made while another writer places a Zarr's chunks there, since it would take their names, and none where nothing can be replaced or deleted safely, as for a first `.zarr` in MinIO.

## Tests and cost

`companions.rs` and the histories with undos in `publish`, `test_failed_companions.py` and `test_abandoned_outputs.py`. A version has two more optional fields. A cancelled job ends only once its confidence is back, which takes a copy of it.
