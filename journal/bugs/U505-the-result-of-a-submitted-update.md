# U505. `result()` of a submitted update raises, though the update is done

**Found by** a tester of clients.

**Kind.** Other, and small.

**Promise.** 335.

**How it shows.** `client.submit(scores, output="map.tif", update=True, pins=...).result()` waits until the map is published. It then raises `BadInput: the job is an update of another map than result.npy; name that one`. The caller never named that file, and takes a finished update for a refused one. `result("map.tif")` works.

**The cause.** `Job._fetch` in `python/seamline/_client.py` fetches into a temporary `.npy` if it is given no output, and an update can be written only over its parent.

**Test.** `test_a_submitted_update_has_a_result`, in `tests/cluster/test_submitted_updates.py`.

**The fix.** Without an output, `result()` and `fetch()` of an update read the labels from the map that the job has published, and write nothing. If the job has published none, they ask for the map's name.
