# X246: Some published updates cannot be repeated

**Who found it.** A tester of the fixes. [The fix of V9](V9-a-repeated-update.md) had missed it.

**How it showed.** The repeat of an update with `--key`, `--detach` and `--upload` is refused as another model. A repeat after `gdalinfo -stats` on a `.vrt` is refused too, and so is a `fetch` that adds a confidence.

**The cause.** A node that publishes an upload records no stamps of the inputs, so they seem to have changed. In the other cases, `holds_update` wants every file to be there as it was written.

**The fixes.**

- If the stamps do not tell, the client submits the earlier plan with its files by name. The cluster knows an upload by the hash of those, and so gives the job or refuses. To upload them again would be wrong, since that covers only the earlier update's tiles. To send the stamps with the plan would make two uploads of the same array two jobs.
- A map counts as in place if it has the labels of its proof, as it does for a new update.

**The confidence.** We first let an update be written over its own map, so that `fetch` could add a confidence. That showed a deeper cause, and was taken out again. An update's confidence is painted by its writer, from the model and the old labels, and a fetch has no model.

| Option | Verdict |
|---|---|
| Give the client the job's spec | It may be unable to read the input, and an upload is only on the nodes |
| Send a piece's labels with the piece, for a node to paint | Those of a noisy piece exceed the limit of a request |
| **Ask a node for the confidence of 512 x 512 labels at a time** | Chosen. The writer stays as it was, with another `Confidence` behind it |

If OUT has the update already, only the confidence is committed, under the map's names for its run and its result. The requests go one after another, so a huge map is slow this way.
An update with `--changed` may have left far files out of its model, so it is still refused, with that reason. A confidence has no proof, so statistics in its own `.vrt` still count as an edit, and it is painted again.

**Tests.** `tests/cluster/test_repeated_updates.py`.
