"""A failed run takes its first confidence back in a store like MinIO too. For tests/publishing."""

import pytest

from bucket import as_minio, error

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("name", ["sure.tif", "sure.zarr"])
@pytest.mark.parametrize(
    "habit", [pytest.param(as_minio, marks=pytest.mark.known_bug("X444")), pytest.param(lambda _: None, id="control")]
)
def test_a_failed_run_leaves_no_confidence_or_says_so(store, nights, habit, name):
    is_its_commit = lambda it: it.command == "PUT" and it.key == ".seamline/map.tif/log/00000005.json"
    store.bucket.once(is_its_commit, lambda _: error(403, "AccessDenied"))
    refuse = store.bucket.meddle
    store.bucket.meddle = lambda it: habit(it) or refuse(it)
    store.publish("map.tif", nights[0])
    failed = store.run(*nights[1].command, "-o", store.url("map.tif"), "--confidence", store.url(name))
    assert failed.returncode == 1
    store.versions(name)
    left = {name, f"{name}/confidence/.zarray"} & store.files().keys()
    assert not left or "may not belong together" in failed.stderr
