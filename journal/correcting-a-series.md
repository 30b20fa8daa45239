# Correcting a series
<!-- Data in and out: How a series takes `--update` without a kept proof, and how all its dates are restored together -->

## The problem

A reviewer pins one field in one year. To run the series again gives a true answer, but not the delivered one: the job may end in another round, and a changed guide has another scale of contrast, so labels change all over the map.
A single date has [a proof that it keeps](a-map-that-keeps-its-proof.md), from which an update wakes a few tiles. A series had none.

## The options

| Option | Verdict |
|---|---|
| The single date's design: packed seams, a tree of terms, members, and patched files | It alone costs what it changes. It needs a packing of a series' seams, a prover, and merging from a parent across dates, so over a thousand lines. Not built |
| Keep every tile's last record, and resume from those | The seams take about 0.19 bytes for a pixel and date by `usual_record_bytes`, several times the maps, and every series would pay that. All input would still be read, and all maps written. Not built |
| Solve a window whose rim is pinned to the maps | It proves only the best labeling with that rim, so the gap would not be the whole series' |
| Run it again, and paste the old labels back in far from the edit | The pasted rim can break `never_beside` and leave small patches |
| **Keep the solver's labels and a fingerprint for each tile, hold the far tiles to those, and prove everything anew** | Chosen |

The chosen one is an ordinary series in which most tiles may not change their labels. Their sweeps still raise the bound, and their labels are scored on the new model. So **no figure rests on anything that the parent has left,** and a damaged or foreign solution could only make the map worse, with a true gap.
Merging, holes, uploads, the writers, the one commit and the certificate needed no new case.

- **Content decides what has changed.** In round 0 each tile hashes its planes and its pins. No file's time or version is compared, so there is no `--changed`.
- **The maps are not read.** After `--min-area` they are not the solver's labels, and to hold those would never converge. The solver's outputs lie among the first map's extras instead. The same labels merge in the same way, so far patches stay too.
- **A changed tile starts from its old labels,** once they obey its new pins and holes. Its four neighbours are free from round 1. Calls go on from there by the single date's `Reach`, but only to tiles that are in debt.
- **We first left out two promises of a single date,** and a checker found both: an update undid another reviewer's pins in silence, and set a hand-edited date aside. Each tile now keeps a mask of its pins, and a date whose bytes differ is refused, even if only a viewer's statistics have changed them.
- **An update is whole by itself,** so `fetch` can write it anywhere. It only may not replace another update of its parent, which the lineage tells.

## What it gains, and what it costs

At the four testing places of `benches/yearly_maps.py`, one year got 4,200 pinned pixels and another guide in the first tile. The second set of runs has `--smoothing 5 --sharpness 8 --tile 128`. *Far* labels lie outside the first 512 rows and columns. Times are processor seconds, from single runs at a load of over 100 on 32 cores.

| | Far labels that change | Last round | Gap, % | Seconds |
|---|---|---|---|---|
| The defaults, run again | 438, 19, 438, 0 | 1, 1, 1, 1 | 0.064, 0.053, 0.071, 0.035 | 3.8, 2.1, 3.1, 1.9 |
| The defaults, updated | 0, 0, 0, 0 | 1, 1, 1, 1 | 0.072, 0.051, 0.078, 0.040 | 3.8, 2.1, 2.9, 1.9 |
| The second set, run again | 3,471, 52, 277, 0 | 3, 3, 2, 2 | 0.055, 0.059, 0.079, 0.049 | 10.3, 4.3, 5.2, 2.5 |
| The second set, updated | 0, 0, 0, 0 | 1, 1, 1, 1 | 0.096, 0.088, 0.092, 0.053 | 6.2, 3.4, 4.7, 3.0 |

So **an update saves no time,** where a single date's costs under a hundredth of its job. It reads its input twice, and its client holds the whole solution and sends it to the nodes. That solution takes 0.35 to 0.63 times the room of the maps, for every series.
We had feared that held labels would keep the bound from closing. None of these runs stalled, but a parent that has stalled stays so, since its poor tiles are held too.

## Restoring

`versions --restore` brought back one date, which could then break `never_becomes` with the others. Each commit of a series now records its siblings' paths from their common folder. A restore finds the same run's version of each, and publishes them by [one commit](one-commit-for-all-outputs.md).
If one of them has expired, it refuses. A date that a later run has added has no such version, so it stays, and the command names it.
