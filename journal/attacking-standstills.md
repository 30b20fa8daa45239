# Attacking the fixes for standstills

Somebody who did not write the fixes of H2, H4 to H6, H8, H9, J2, J3, K6, K11, K13, R7, R11, R13, R22, S8, S13 and S14 tried to break them.

**What broke.**

- [H10](H10-one-sick-machine.md): one machine that kills its processes failed a good job. J2's fix had caused that.
- [H11](H11-a-stream-that-only-waits.md): a client stayed for ever with a node whose protocol was stuck. H6's fix had caused that.
- [H12](H12-an-upgrade-under-a-node.md): a node of the wheel could start no child once the package had been replaced. J2's fix had caused that.
- [H13](H13-an-output-that-hangs-for-the-leader.md): an output whose storage hung only for the leader went to no other node.
- [H14](H14-a-root-that-hangs.md): one root that hung kept jobs from opening files under the others.
- `tools/history` and `benches/local_cluster.py` read only the memory of the node's own process. They now add its children, by `tools/footprint.py`.

**What held,** on real processes.

- All three nodes were frozen for 26 s. No read was taken for hung, and the answer was the same.
- One read always took 17 s, on each of three nodes. The job gave its reason after 16 s, and the right answer after 121 s.
- The largest tiles that a node of 128 or 320 MiB admits for `learn`, and one of 320 MiB for `label`, took about half of its memory at most. So the watch on memory is far from killing an honest child.
- The program's file was replaced under a node, which then started a child.
- All six nodes were asked to leave, and the leader was then frozen, or killed and restarted. Three stayed, and the job went on.

Only read, and not run: J3 with recoveries.

**The tests that first showed these bugs** pass, 33 of 34. The other is H5's on input, which no fix can pass: its bystander converges within four rounds, before the fix too, and the silence after its `done` is counted.
The job that the test is about was silent for 15 s, of the 35 allowed.

**The tests that changed.**

| Test | Verdict |
|---|---|
| `test_poison.py` | Stricter: no node may die |
| Two of `test_voters.py` | As strict. They still demand exactly one etcd |
| `MemoryLimit` | Stricter |
| `staged/poison.rs` | The simulator has no children, so its count of deaths can no longer fail, and `test_poison.py` now guards that. A test of poison through a power cut is back, since a verdict now takes two reports |
| Three tests with 400 rounds for 100 | The same faults and demands on a longer job |
| `test_alone.py`, `test_terminal.py` | As strict. They skip only `progress` events, and a kill still follows so many rounds |
| `tests/conftest.py` | It changes how the cores are shared, and no demand |

The two tests that forbid any pause have small tiles. Only 24 s in which not one tile finishes could fail them, and that is worth knowing.

## The second attack

Somebody else then attacked the fixes of H10, H11, H12, H14 and H20, and ran what had only been read. All that broke is fixed.

| Attacked | What broke |
|---|---|
| The child | [The node opened the input too](H24-a-node-opened-its-input.md), and [stalled calls held memory](H26-the-memory-of-stalled-calls.md) |
| H10 | [A sick node refused good input](H25-a-sick-node-refused-good-input.md), and [two sick machines failed a job](H28-two-sick-machines.md) |
| H11 | Nothing, by reading: the question whether a node is alive passes through the protocol's thread |
| H12 | [A child that never starts](H29-a-child-that-cannot-start.md) |
| H14 | [A home folder that hangs, and a root behind a link](H30-a-home-folder-that-hangs.md) |
| H20 | [Nothing](H20-two-waits-for-one-token.md) |
| Outputs and commands | [Painters that hung for good](H27-a-piece-that-hangs.md), and [commands that waited in silence](H31-commands-that-waited-in-silence.md) |
