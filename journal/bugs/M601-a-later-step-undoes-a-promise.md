# M601. A later step undoes an earlier promise

**Found by** testers who combined options as a mapping team would. **Kind:** wrong answers with exit code 0, without a fault.

| Id | What happened | Mended by |
|---|---|---|
| M601 | `--min-area 5` merged the strips that keep two classes apart, and made over 600 forbidden contacts in 256 x 256 pixels | A patch takes no class that is kept apart from one of its neighbours |
| M602 | It also gave a patch a class of probability 0, or one masked by -10,000, if that was its only neighbour | Nor one that is ruled out in any of its pixels |
| M603 | In an update, the solver keeps a woken tile apart from its neighbour's *proved* labels, while the map has the *merged* ones | Merged pixels that would touch a forbidden class get their proved labels back |
| M604 | Pins and `--previous` were dropped where the scores had no data | They fill such pixels |
| M605 | `never_beside` did nothing with a smoothing of 0, or at a learned edge of strength 0 | The first is refused, and the second gets the weakest strength |
| M606 | The summary, `fetch`, the page and Python showed 0.018% for a map whose gap was 3% | The written map's gap comes first |

M602, M603 and M605 were found by reading, with the first in mind. Each feature had its own tests, and the one fuzzer that mixed them checked the bound but not the rules. `tests/maps/test_promises_together.py` now checks every promise in any mix.

## When does merging end?
A patch with only forbidden choices may get an allowed one later, when a neighbour changes.

| Option | Verdict |
|---|---|
| It settles for good at once | It leaves patches that could be merged, and a count that is wrong once a neighbour joins it |
| It settles when all its neighbours are stuck too | A chain of three defeats that |
| Each group of stuck patches finds out for itself | With probabilities of 0 and 1 the group is the whole map, and so is the message |
| **It remembers its size and its choices, and rests while those stay. The controller ends the passes when no tile changes** | One more lag of empty rounds, and only if some patch is stuck |

A first draft had each tile remember its own part of the patch. A part's neighbours can change while the patch's choices do not, so the result would have depended on the tiles.

An update counts only the stuck patches in the tiles that take part. A count for the whole map would need each one's place in the proof.

## What fills a hole
| Option | Verdict |
|---|---|
| Scores of 0 with the usual edges and change cost | At the defaults with a guide, a flat cloud has edges of 5 nats against a change cost of 0.5. By arithmetic that erases everything narrower than 20 pixels, and any bias above 0.5 takes the whole cloud |
| The earlier class is held, as a pin is | An earlier map could then force a forbidden contact |
| **No edges, and a lead of 1 nat for the earlier class, whatever the biases** | The earlier map shows as it was. Only `never_beside` adds edges, of the weakest strength |
