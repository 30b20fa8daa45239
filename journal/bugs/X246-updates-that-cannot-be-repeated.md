# X246: Some published updates cannot be repeated

**Who found it.** A tester of the fixes. [The fix of V9](V9-a-repeated-update.md) had missed it.

**How it showed.** The repeat of an update with `--key`, `--detach` and `--upload` is refused as another model. A repeat after `gdalinfo -stats` on a `.vrt` is refused too, and so is a `fetch` that adds a confidence.

**The cause.** A node that publishes an upload records no stamps of the inputs, so they seem to have changed. In the other cases, `holds_update` wants every file to be there as it was written.

**The fixes.**

- If the stamps do not tell, the client submits the earlier plan with its files by name. The cluster knows an upload by the hash of those, and so gives the job or refuses. To upload them again would be wrong, since that covers only the earlier update's tiles. To send the stamps with the plan would make two uploads of the same array two jobs.
- A map counts as in place if it has the labels of its proof, as it does for a new update.

**Open.** We let an update be written over its own map, so that `fetch` could add a confidence. That showed a deeper cause, and was taken out again. An update's confidence is painted by its writer, from the model and the old labels, and a fetch has no model. A confidence also has no proof, so statistics in its own `.vrt` still count as an edit.

**Tests.** `test_a_detached_update_of_an_upload_can_be_repeated`, `test_an_update_can_be_repeated_after_a_viewer_has_added_statistics`, and for the open case `test_a_fetch_adds_a_confidence_to_an_update`.
