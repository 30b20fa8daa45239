# J1. Seams left a trace in the labels

**How it showed.** On 24 mosaics, 866 pixels beside the seams differed from a nearly exact labeling, against 425 on the same lines without seams. At the default settings it was 299 against 129.

**The cause.** Most jobs end with the labels that each seam's first guess hinted at. That guess saw only 8 pixels to each side, and nothing beyond the seam's ends. Counting the seams' gap ten times over changed nothing.

**The fix.** The strip reaches 16 pixels to each side and beyond each end, and has more sweeps. A seam that crosses a flat area keeps the narrow strip, with which three hard scenes close their gap and with the wide one did not. So do tiles of less than 16 pixels: with the wide strip, two of the grids of `test_small_grids_against_the_lp` stalled too far from the LP in tiles of one pixel.

**The tests.** `test_splitting.py`. Its old check raised a false alarm on 8% of triples of seeds, and passed by luck. The new one compares with a nearly exact labeling on 24 mosaics, at a tight tolerance and at the default settings. It fails without the fix, and its control without multipliers still fails.
In `grid-labeling/tests/workspace.rs`, the fog with edges of 500 now takes 88% of its workspace, so it is no longer the worst data. It must still fit, and the check that the worst takes 90% or more has edges of 400.

**The cost.** The strips of a tile of 256 pixels cover 28% of its area where they covered 12%, with about twice the sweeps, so round 1 is slower. Jobs in small tiles need fewer rounds, and a small tile a little more memory. The golden answers of `label` on grids change. In tiles of 64 at a tolerance of 0.0001, about 1.5 times as many errors remain beside seams, and fewer elsewhere.
