# A shorter manual
<!-- For its users: How 40,000 words became 25,000, and where the rest went -->

**The problem.** Every fix and feature had added its sentence to some page. By 6af4c3c4 the manual had 40,000 words on 36 pages. An operator had to read five of them to start a cluster, and the gap was defined on three.

| Option | Why, or why not |
|---|---|
| Tighten every sentence | Many were already too dense for a newcomer |
| Drop the reference of the commands, since `--help` has it | It saves 7,400 words at once, but a flag could no longer be found by the site's search |
| **Say each thing once, and leave out what no reader can act on** | Chosen |

| Change | Words before | After |
|---|---|---|
| A flag is described only where it first appears, and the examples stay in `--help` | 7,400 | 3,800 |
| Six pages on clusters became three: for a user, for an operator, and for trouble | 7,000 | 3,100 |
| Four pages on the method became one | 3,400 | 1,600 |
| The promises and their evidence share a page. `tools/promise_check/PROMISES.md` has the full list | 2,000 | 800 |
| The other pages no longer repeat flags, defaults or each other | 20,400 | 16,000 |

Page names in the sections A to E of `PROMISES.md` are those of 0.2.0, and were left alone.

## What left the manual, and still held
These explain the inside, or are thresholds that nobody can set.

- **A small job beside a large one.** A job is *long* if it is estimated to need the whole cluster for over 2 s. A user who has been idle goes first for up to half a second of a node. A tile is interrupted only when its job has ended, so on a node without the memory for one more task, a small job waits for a tile at each step.
- **Disks.** The last thirty-second of a disk below its limit is kept for small jobs, and a job beyond its estimate never takes what others have yet to use of theirs. A forgotten job leaves 75 bytes, so that its key never starts another. A replica whose disk gives errors for 20 s is made again.
- **A node's turns.** It checks 4 models and 4 slow ones at a time, decodes 4 results, and checks 8 outputs. For a user who holds nothing, it hangs up on the youngest requests that have waited 3 s for their clients or held memory for 8 s.
- **Voters.** If etcd cannot start on the voters' data although all are back, as after a power cut during a change of voters, the nodes recover the cluster by themselves after about 20 s.
- **Marginals** have three methods: [with a margin](marginals-with-a-margin.md); passes in `f32`, for edges of up to 10 nats and a tolerance of at least 1e-5; and passes in `f64` logarithms, which are up to ten times slower.
- **Learning.** A mistake near an annotated border costs five times as much, and one about a group 3% as much. An edge is at most 10 nats strong. The loss is flat where a model is sure and wrong, so training would never unlearn a mistaken annotation. That is why a warm start needs the very same problem.
- **Seams.** If two tiles took a whole edge in the same round, each would count on evidence that the other has just taken away. That is why they take turns after round 1.

## Import cycles
A test forbids cycles between a crate's top-level modules. We also counted them between files, following each name through re-exports to the file that defines it, and leaving out a file's uses of its own parent module.
38deda38 had 15 such groups of files, and 6af4c3c4 had 19. Most came from one type or helper that lay in the wrong file of two, and moving it ended them. None is left.
With the uses of parents there were 38 and 48 groups. Those are mostly one type whose methods are spread over the files of its folder, and we left them.
