# X246: Some published updates cannot be repeated

**Who found it.** A tester of the fixes. [The fix of V9](V9-a-repeated-update.md) had missed it.

**How it showed.** The repeat of an update with `--key`, `--detach` and `--upload` is refused as another model. A repeat after `gdalinfo -stats` on a `.vrt` is refused too, and so is a `fetch` that adds a confidence.

**The cause.** A node that publishes an upload records no stamps of the inputs, so they seem to have changed. In the other cases, `holds_update` wants every file to be there as it was written.

**Open.** There was no time to try a fix. The likeliest is to send the inputs' stamps with the plan.

**Test.** `test_a_detached_update_of_an_upload_can_be_repeated` shows the first case.
