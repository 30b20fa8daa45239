# Attacking the fixes of bounds, gaps and beliefs
<!-- Many bugs at once -->

Somebody who did not write the fixes of M1 to M14 and J1 tried to break them.

**What held.**
- The original tests of those bugs, but for M12, which is open.
- Float folders on a cluster, read by the nodes or uploaded, give one process's bits (now `cluster/test_uploaded_fractions.py`).
- Models of whole numbers have exact marginals at temperatures from 1e-6 to 1e5, and none is refused.
- The checker as it was before the fixes accepts the reports and certificates of 25 random integer grids, with tables and up to 65 labels.
- Bounds with `--weights` are true against dynamic programming (now in `test_fractions.py`).
- Pins on float folders give the right labels and beliefs. A pin on a class that had no chance added a constant to the score and the bound, which became [M23](bugs/M23-a-pin-without-a-chance.md).

**What broke, and is fixed.** [A raster's bound](bugs/M15-the-gap-of-a-raster.md) was false for large logits. [Rasters were refused](bugs/M18-a-raster-at-a-low-temperature.md) at a temperature of 0.01. [One huge entry](bugs/M19-M20-large-scores-in-a-graph.md) hid a graph's gap.

**What broke, and was left open then.** [M20](bugs/M19-M20-large-scores-in-a-graph.md), [M21](bugs/M21-learned-penalties.md) and [M22](bugs/M22-M24-high-temperatures.md). In all three the bound was true, and all have since been fixed.

**A second attack**, on the fixes of M18 and M19, found [M34](bugs/M34-rounding-at-any-unit.md) and [M35](bugs/M35-rounding-in-a-flat-area.md). Before it, 10,050 fresh cases of the fuzzer had found nothing, since they had neither tiny graphs nor a check of a graph's gap.

**The changed tests.**

| Test | Verdict |
|---|---|
| `test_splitting.py` | As strict. It has eight times the mosaics and a nearly exact reference, and its control without multipliers still fails both checks |
| `workspace.rs` | As strict. The old case must still fit, and another must take 90% of the workspace |
| `folders.rs`, `maps/test_reading.py`, `tools/audit.py` | They pin the new rounding as exactly as they did the old |
| `maps/test_jobs.py` | Stricter: equality for 0.05, and 0.01 for 0.1 |
| `xsaves` in `tools/jobs.py` | Right. `fearless_simd` demands that feature for its AVX-512 level, and some virtual machines hide it. The AVX-512 kernels go untested there |

`test_random_fractions.py` has fixed seeds and the engine is deterministic, so it cannot fail by chance.

## The finer rounding of rasters and learned weights

Somebody who did not write the fixes of M15 and M21 to M26 compared them with the program before them, on a real network's scores.
There were ten kinds of input: floats, bytes, a sigmoid, sharp and weak scores, and clouds. Each was labeled with and without a guide, at smoothings from 1 to 30, and with pins and a legend.

**What broke, and is fixed.** About a third of those jobs [no longer converged](bugs/M27-rounding-took-the-whole-tolerance.md), among them `--guide` with every default. Some [no longer fitted into their memory](bugs/M28-rasters-refused-for-memory.md).

**What is open.** A learned table can still [take the whole tolerance](bugs/M29-cheap-borders-of-a-learned-table.md), in a map that was made to show it.

**What held.** Weights learned from real scenes, with and without a table, converge on new scenes and on flat areas. So do marginals at temperatures from 0.01 to 100,000.
An export is a coarser model than its raster, which the page on checking a proof now says too.

**The changed tests.**

| Test | Verdict |
|---|---|
| `maps/test_mosaics.py`, `python/test_lazy.py` | Not as strict, since their memory had been raised. Both are as they were again |
| `test_fractions.py` | Stricter: a score may be off by a sixteenth as much, and only downwards. `rounded_within` left the reports |
| The border test of `maps/test_jobs.py` | As strict but for one step of 1/8192. It now pins the rounding of M27 to within 1e-6 |
| `folders.rs`, `learn/scenes/tests.rs` | They pin the new rounding as exactly as the old |
| `tools/audit.py` | Looser for a raster's score, which may be too low by what rounding can lose, but held against the model as given and not against a copy of the rounding. Folders are still exact. M27 made the allowance relative |
| The fuzzer's allowance for a guide | No bug. An edge that rounds to 0 can only raise the bound. The score may be too high by a ten-millionth of the smoothing for each such edge, which is the precision of the float32 that the edge is computed in |

## The third attack, on region graphs

Somebody who did not write them attacked the fixes of M16, M17, M20, M33, M34, M36 and M37, mostly by comparing with the program before them.

**What broke, and is fixed.** Marginals were refused [if -1e9 stood for "forbidden"](bugs/M38-a-huge-number-for-forbidden.md), even for whole numbers. [Large hard lattices with evidence](bugs/M39-dead-ends-in-two-dimensions.md) got none. The search [reserved too much memory](bugs/M40-the-memory-of-the-search.md). And [in a tree](bugs/M41-rounding-in-a-tree.md) rounding still moved a belief by 0.37.

**What held.**
- The UAI competition's models get the same labels and beliefs as before, bit for bit. Their gaps rise by less than 1e-8. Stalling at `--tolerance 0` is right, since such a gap is not proven to be 0.
- Robust regions of up to 20,000 members take about the memory that they did. One of 10,000 members and 20 labels takes ten times as long, since it is now exact.
- Robust regions and huge entries give the same bits for any threads, shards and instruction set.

**What was not tried.** No graph was made to outgrow the disk that M37 admits it with. Admission still allows for 64 tiles at their worst, so only larger graphs can. Learning still takes a large robust region's common label as latent, which [the guide](../docs/region-graphs.md#learning) now says.

| Changed test | Verdict |
|---|---|
| `test_graph_truth.py`, the warning of M10 and the rest of M16 | As strict. The old region is now held to its exact marginals, and the new one has the same allowance for each variable. The open test checks log Z, since its beliefs are uniform by symmetry |
| `test_graph_truth.py`, M17 and M20 | Stricter: they must pass, and the labels are checked |
| The golden answer `marginals-graph` | Rightly changed, since the robust regions of `regions:` now count in full |

## The attackers' own changes to tests

Somebody who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The border test of `maps/test_jobs.py` | As strict as the equality that it once was: 1e-6, on the new rounding, and never above the true score |
| The relative allowance of `tools/audit.py` | Rightly changed, since a cost now loses a part of itself. It is tighter than a step for each pixel up to an energy of about half a nat a pixel, and looser beyond. The check of the bound is unchanged, and folders are still exact |
| The unit test in `steps.rs` | As strict. The same numbers now pin the even steps at a temperature, and a new test pins a labeling's curve |
| The limit under learned tables in `test_random_maps.py` | As strict as before M27, whose `quantum` is 512 times as fine while tables are rounded as they were. The checks of the bound and the gap are unchanged. A table with a strength of 0 keeps its old `quantum`, and so its old limit |
| `cluster/test_uploaded_fractions.py` | Stricter: the same cases, and one more temperature |
| The outlier tests of `test_graph_truth.py` | As strict. They demand the right beliefs where they demanded a refusal |
| `test_rounding_does_not_add_up_to_a_wrong_belief`, with two outliers | As strict. It still demands the refusal, and its old graph must now get the right beliefs, in a test of its own |

## The fourth attack

Somebody who did not write them attacked the fixes of M27, M38, M39 and M41, and widened the fuzzers.

**What broke, and is fixed.** [Folders of floats stalled](bugs/M51-float-folders-that-stalled.md) as rasters had. Marginals were refused for [huge entries of several sizes](bugs/M52-huge-entries-of-several-sizes.md), and failed on [an error-correcting code](bugs/M54-a-code-without-marginals.md).
[A large penalty](bugs/M53-a-penalty-times-a-rounding.md) spoiled a folder's beliefs, and [a pin beside a near tie](bugs/M55-a-pin-beside-a-near-tie.md) scored a quantum too much.

**What held.**
- By reading, the search by patches cannot claim a false witness, since a search that fails changes no label. It finds colourings of planar graphs and of sparse random ones.
- About 360 folders on the curve, of up to 70 labels and with flat areas, tables and outliers, have true certificates, and the same bits for other threads, shards and instruction sets.
- 800 small graphs with huge entries in every kind of region, of several sizes and both signs, have true bounds, and exact beliefs if they are trees.

**What was seen and left.**
- A raster of 64-bit floats, or of integers beyond 2^24, is read as float32, as [its page](../docs/rasters.md#rounding) says. With logits of 1e9 that shows in the labels.
- `label` still counts a unit of 2^-14 for each factor of a graph with fractions and an entry of -1e9. If the factors hardly conflict, that can take the whole tolerance.
- Scores of about 1e-10 in a folder are added up in units of 2^-64, which is coarser than `tools/check.py` allows for.

**Long runs of `test_random_fractions.py`.** Before these fixes, 10,000 cases with seed 2921 found nothing. That fuzzer drew no large penalties, and checked no convergence.
After them, 13,000 cases with seed 3930 found no false bound, gap, belief or status. One long chain had a true bound that was 1.9 above log Z, where its new test allowed 1.4. That limit had been a guess, and is now the documented unit for each factor.

## The fifth attack

Somebody who did not write them attacked the fixes of M28, M29, M40 and M50 to M55, and took up the three things that the fourth attack had left.

**What broke, and is fixed.** M53 [refused tables that forbid a pair, and still let a belief be wrong](bugs/M56-a-costly-pair-that-is-likely.md). What had been left became [M57](bugs/M57-a-labeling-beside-a-huge-number.md), [M58](bugs/M58-tiny-scores-in-a-folder.md) and [M59](bugs/M59-a-raster-is-read-as-float32.md).

**What held.**
- 200 learned tables of every steepness have true bounds on a row, and none that converged before M29's change stalls now. Nor did any of about 50 ordinary folders of floats end worse than before M51.
- With the least memory that admits them, folders, rasters and weights with pins and strong edges stay within it, and so do codes of 3,000 and 12,000 bits. M54 adds under 1 MiB to what hard lattices of up to 14,400 variables need.
- Lifted graphs and steep folders give the same bits in one process, in shards, on a cluster and when uploaded.
- Small graphs with huge entries in every kind of region, some of them forbidden, have true scores, bounds and gaps under M57.
- 3,120 fresh cases of `test_random_fractions.py`, with seed 56571, found nothing. Its seeds are fixed unless `SEAMLINE_TEST_SEED` is set, so it cannot fail by chance.

| Changed test | Verdict |
|---|---|
| The two refusals and the small preferences of `test_graph_truth.py` | Stricter. The old graphs must get the right beliefs, and the refusal is still demanded where no lift exists |
| `folders.rs` | As strict. The old numbers are pinned at a temperature, and the curve for a labeling |
| `fuzz.rs` | As strict. 2^27 is what `Grid` has promised for a score shift since M21, and other grids keep 2^20 |
| The two cases of M29 | Stricter. The old case must pass |
| "cannot hold pixels" in the fuzzer | No older case has pins, so none is excused. The refusal is as old as pins |
| The long chains' limit on the bound | Rightly replaced. A unit for each factor is what the guide promised in 0.2.0, and nothing promised the first limit. The new one is half as wide at a temperature of 1, and 1.6 times as wide at 0.3. It takes the coarsest unit for every chain. That the bound is true, and the beliefs, are checked as before |

## The sixth attack

Somebody who did not write them attacked the fixes of M56 to M59, and tried new variants of the first bugs.

| Fix | Verdict |
|---|---|
| M56 | Held, on rows and small grids with penalties of up to 2^20. A folder just within the contract's limit [was refused](bugs/M61-a-fractional-strength-at-the-limit.md), for an older reason |
| M57 | A job's scores, bounds and gaps held against exact fractions. But it [broke `export`](bugs/M60-an-export-of-a-lifted-graph.md), and it had two siblings under weights, [M62](bugs/M62-huge-entries-under-weights.md) and [M63](bugs/M63-the-gap-of-a-weighted-graph.md) |
| M58 | Held. The checker [rejected one right certificate](bugs/M64-the-checkers-own-rounding.md) for its own rounding |
| M59 | Held. Python's arrays of eleven types, as logits and as a `Grid`, have true reports and beliefs for the values that they say they read |

**What else held.** About 750 trees of up to 900 variables and 30 labels, in chunks, with every kind of region, hard constraints, padding and any scale, have true reports and exact beliefs.

**What was seen and left.** These are refusals with a reason, and no wrong answers.
- `label` refuses many folders with fractions whose table has penalties of 100,000 or more, and can stall at 10,000. Whole numbers are never refused.
- With `--weights`, `marginals` refuses a graph that has both huge entries and regions with `-inf`.

**Tests that could fail by chance.** The property tests in Rust drew new cases in every run, and so did `test_damage_is_bad_input_and_never_a_crash`. Some of them demand convergence, or a number of refusals, which a rare case could miss. Their seeds were fixed for a while. That was less strict, and none of them had failed, so they draw new cases again.
[CONTRIBUTING.md](../CONTRIBUTING.md#what-a-change-needs) says how to repeat a case.
The property tests of `region-graphs` passed with 14 seeds, and those of `grid-labeling` with 3. Over 350 batches of `test_random_fractions.py` and `test_random_maps.py`, with seed 60607, found nothing.

## The seventh attack

Somebody who did not write them attacked the fixes of M60 to M63, above all for ordinary use that they broke.

| Fix | Verdict |
|---|---|
| M60 | Held, on over 100 chains with huge entries of several sizes |
| M61 | Held |
| M62 | It [refused masks under learned strengths](bugs/M65-masks-under-learned-strengths.md), which had worked |
| M63 | Held. It has one more cost. A weighted graph of 810,000 variables, with `-inf` in its regions *and* -1e9 in its scores, is read at a coarse unit, and stalls at a gap of 0.8%. That gap counts the rounding, as it must. It became [M72](bugs/M72-a-coarse-unit-before-the-weights.md) |
| M64 | The old check was wrong. The new one was looser than it had to be, and [has been tightened](bugs/M64-the-checkers-own-rounding.md) |

## The eighth attack

M65 held. We compared about 300 weighted graphs with the enumeration of their labelings. They had up to 7 variables, with or without cycles, tables or Potts costs, and masks from 2e6 to 4e9 or `-inf`. Every bound and gap was true, and so were the marginals of trees.
No job ended for its clamp unless the best labeling paid a mask. But marginals [refused a mask beside a forbidden pair](bugs/M66-a-mask-beside-a-forbidden-pair.md).

| Changed test | Verdict |
|---|---|
| `test_or_they_refuse_those_that_they_cannot_keep` | As strict. Its graph must still fail with the same advice, and now also write nothing. Only the exit code has changed, since that conflict is now found by solving. Two new graphs keep the refusal at submission tested |
| The second change to `tools/check.py` | Stricter than the first, since the greater of two sizes is at most their sum. It equals the original check wherever the ceiling's size is at most the sum of the sizes of the pixels' best scores |
