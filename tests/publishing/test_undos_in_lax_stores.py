"""A failed run takes its first confidence back in a store like MinIO too. For tests/publishing."""

import pytest

from bucket import as_minio, error

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("name", ["sure.tif", "sure.zarr"])
@pytest.mark.parametrize(
    ("habit", "may_stay"),
    [
        (as_minio, True),
        pytest.param(as_minio, False, marks=pytest.mark.known_bug("X444")),
        pytest.param(lambda _: None, False, id="control"),
    ],
)
def test_a_failed_run_leaves_no_confidence_or_says_so(store, nights, habit, may_stay, name):
    is_its_commit = lambda it: it.command == "PUT" and it.key == ".seamline/map.tif/log/00000005.json"
    store.bucket.once(is_its_commit, lambda _: error(403, "AccessDenied"))
    refuse = store.bucket.meddle
    store.bucket.meddle = lambda it: habit(it) or refuse(it)
    store.publish("map.tif", nights[0])
    failed = store.run(*nights[1].command, "-o", store.url("map.tif"), "--confidence", store.url(name))
    assert failed.returncode == 1
    store.versions(name)
    left = {name, f"{name}/confidence/.zarray"} & store.files().keys()
    assert bool(left) == ("may not belong together" in failed.stderr) == (f"left at {store.url(name)}" in failed.stderr)
    assert may_stay or not left
