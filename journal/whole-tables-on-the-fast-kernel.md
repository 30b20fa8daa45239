# Whole tables on the fast kernel
<!-- Labeling a grid: How deep class trees reached the kernel with pixels in its lanes, and why forbidden pairs are built but switched off -->

**The problem.** `never_beside` made a table that only the kernel with labels in its lanes took. With five classes that cost 27 times the plain job. With 180 it was still at 0.36% after four minutes.

**Where it stands.** Tables that are metrics run on the fast kernel. **Forbidden pairs are built, but switched off** by `TELLS_FORBIDDEN_PAIRS`, for the reasons [at the end](#why-forbidden-pairs-are-off). All figures under a rule are with the switch on.

## The options
| Option | Verdict |
|---|---|
| Solve without the rule, and turn to the other kernel where the labels break it | Not built. A prototype had converged so, in 43,600 ns a pixel with 180 classes. A rule that matters is broken in most tiles |
| The other kernel only on windows around each contact | Not built. At 5% of the area it would still cost several times the plain job |
| The table's metric closure | Not built. It charges the two borders of a sliver, but not the sliver's own pixel, which is most of the cost |
| **A table between groups of labels with equal rows** | Chosen. It replaces [the grades](a-tree-with-grades.md), and takes trees of any depth too. A message costs the square of the *palette's* groups, which are few |

## What a forbidden pair needs besides
**Room in 16 bits.** The kernel charges a forbidden pair at most 8,191 units, and chooses its unit so that this covers the weakest edge's 12.5 nats. At a smoothing of 2 an ordinary edge keeps 10 bits. To charge less than the model does only lowers the bound, and the labeling is scored by the true table.

**Two vectors for an edge.** The kernel held one flow for both ends of an edge, which rests on the triangle inequality. A sliver of a third class breaks that. In such a palette the second pixel leaves its whole belief with the edge, in the proof and in the certificate. The search finds the least that it must leave by one more message (`Detours`), at cells that sleep and when it measures a gap.

**A rest for each party.** One rest holds kin of both forbidden labels, so it could lie between them for two kin borders, where a real sliver pays two borders between groups. With bytes, all labels of probability 0 cost the same, so no widening short of all 72 kin would help. A cell that names a forbidden pair is therefore *split*, and also names the twelve cheapest labels and one of each party. About a fifth of the cells with planes are split in the jobs below.

**Other measures.** The bits of a seam's messages, the unit of the flat areas' cells and the leeway of a lift were all parts of the greatest penalty. Under a rule that was 400 nats, so a first guess at a seam was rounded to several nats. They are now parts of the greatest penalty that is allowed, for both kernels.

## Figures
The watershed of seed 4242 at 6144 x 6144, with `--tile 512`. Buildings may not touch water: one class each of five, and 36 each of 180. Counts are exact. Times are CPU nanoseconds a pixel in an incremental build, from single runs at a load of over 100 on 32 cores.

| | Rounds | Gap | Sweeps | Time |
|---|---|---|---|---|
| 5 classes, no rule | 6 | 0.042% | 3.9 | 216 to 258 |
| The first version | 11 | 0.031% | 9.4 | 532 |
| Steering that always keeps a forbidden label away from the neighbour's | 10 | 0.091% | 9.7 | 574 |
| **Whole beliefs to the seams, and neighbours that name the pair** | 6 | 0.042% | 4.0 | 284 |
| 180 classes, no rule | 6 | 0.065% | 7.7 | 625 to 683 |
| The first version, stopped | 8 | 0.224% | 17.8 | 1,684 |
| **As it is** | 7 | 0.075% | 12.1 | 1,251 |

No tile turned to the other kernel, and three maps that we counted had no forbidden contact. The last two changes were measured only together.

**Wrong guesses.** The score fell in rounds 2 to 5, so we blamed contacts across seams. Those were real, and steering ended them, but the rounds stayed. Then we suspected the rounding of the seams' code, and the strips' guesses. Printing the worst edges showed the cause at once. A tile of pure water has a palette that is a metric, so it sent its seam only a flow of one edge's weight, and the tile beyond could not prove that its sliver was needed. The watershed's chunks meet on the seams, which makes that case common.

**That steering then stalled a test.** Faint logits of three classes in tiles of 32 have corners at which two pixels on both sides of a seam must change together. A tile that follows only its neighbour's messages must be free to touch a forbidden label for a round. The steering now holds only where the neighbour's labels are trusted at all. The times above were taken before that.

| 15 such maps | Converged | Rounds in all |
|---|---|---|
| The other kernel, before | 15 | 596 |
| Always steered away | 13 | 479 |
| **Only where labels are trusted** | 15 | 263 |

## Why forbidden pairs are off
Our fuzzer passed on 96 fresh cases. Somebody else then compared random rules with the program before, and found true bounds but far worse maps (T702).

| Case, in tiles of 32 | Switched on | The other kernel |
|---|---|---|
| Five classes, two of which may not touch a third, at a smoothing of 12, for 12 rounds | A gap of 414% | 0.11% |
| Three classes, one of which may touch neither other, with pins that force contacts | Stalled at 78%, with 107 contacts | Converged in round 4, with 43 |

The cause was not looked for. The leads are that the kernel charges only 2 to 4 caps under a strong smoothing, that a tile with a contact does not turn to the other kernel while its own gap is larger than the loss, and that cells charge a forbidden pair only four edges. The same tester saw 3 of 30 updates of earlier maps under a rule refused as changed input. The two kernels hash their input differently, and only maps without `hashes_terms` are marked as outdated for that. One hash for both kernels would end this.

A test of 60 classes across seams, in `patches/rules-on-the-fast-kernel.patch`, passes with the switch on.

## What is left
- A rule remains a cost, as the manual defines it. Nothing stops a job whose gap is within the tolerance from ending with a contact, and in round 1 two tiles can both leave their hints at one edge.
- A learned table has remainders in its penalties, and still takes the other kernel. So does a table that is no metric for another reason, or has a penalty below a thirty-second of its greatest.
- The kernel takes a penalty as forbidding if it is 16 times any other, since an upload has only the table. A large smoothing with a large factor can fall short of that.
- The first update of an earlier release's map under any table but a plain tree solves every tile again, since the two kernels hash their input differently.
