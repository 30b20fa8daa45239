# V7. An update blanked a Zarr that xarray had saved again

**Found by** a tester of updates and vector files.

**How it showed.** The same labels were saved as version 3. The next update published a map that was blank outside the woken tile.

**The cause.** The check for edits used the general reader. The update used its own, which knows only our names for chunks, and took the others for absent.

**The fix.** If a map's bytes have changed, both readers must find the proof's digest. So any other layout is refused, whatever differs in it.

**Test.** `test_a_zarr_that_was_saved_in_another_layout_is_not_updated`.

**Cost.** A map to which another program has added statistics is read twice as often.
