"""A run that fails leaves each map its own confidence."""

import pytest

import jobs
from bucket import error

pytestmark = pytest.mark.filterwarnings("ignore")


def fail_at(store, nights, name, record):
    """Two runs succeed, and a third is refused one record: 2 is its commit, and 3 its install. Gives two confidences."""
    to, log = ("-o", store.url("map.tif"), "--confidence", store.url("sure.tif")), f".seamline/{name}/log/"
    confidences = []
    for night in nights[:2]:
        jobs.output_of(store.run(*night.command, *to))
        confidences.append(store.files()["sure.tif"])
    last = max(int(key[len(log) : -5]) for key in store.files() if key.startswith(log + "0"))
    key = f"{log}{last + record:08}.json"
    store.bucket.once(lambda it: it.command == "PUT" and it.key == key, lambda _: error(403, "AccessDenied"))
    assert store.run(*nights[2].command, *to).returncode == 1
    assert store.kept("map.tif") == {"1": "previous", "2": "current"}
    store.versions("sure.tif")
    return confidences


@pytest.mark.parametrize("name", ["map.tif", pytest.param("sure.tif", id="control")])
def test_a_failed_run_keeps_the_confidence_of_the_kept_map(store, nights, name):
    first, _ = fail_at(store, nights, name, 2)
    assert any(content == first for content in store.files().values())


@pytest.mark.parametrize("record", [3, pytest.param(2, id="control")])
def test_a_run_that_fails_in_its_confidence_leaves_the_old_one(store, nights, record):
    _, second = fail_at(store, nights, "sure.tif", record)
    is_its_own = store.files()["sure.tif"] == second
    assert is_its_own


@pytest.mark.parametrize("log", [".seamline/sure.tif/log/", ".seamline/"], ids=["for the confidence", "for both"])
def test_versions_mends_a_run_whose_storage_has_failed_to_its_end(store, nights, log):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    jobs.output_of(store.run(*nights[0].command, *to))
    failures = []

    def meddle(request):
        if request.command == "PUT" and request.key.startswith(log):
            if failures or request.key == ".seamline/sure.tif/log/00000006.json":
                return failures.append(request) or error(403, "AccessDenied")

    store.bucket.meddle = meddle
    assert "`seamline versions` has been run on each" in store.run(*nights[1].command, *to).stderr
    store.bucket.meddle = lambda _: None
    store.versions("sure.tif"), store.versions("map.tif")
    night = b"night0" if "sure" in log else b"night1"
    assert [night in store.files()[name] for name in ("map.tif", "sure.tif")] == [True, True]


@pytest.mark.parametrize("name", ["sure.tif", "sure.vrt", "sure.zarr"])
@pytest.mark.parametrize("is_on_a_disk", [False, True])
def test_a_map_without_a_confidence_gets_none_from_a_failed_run(store, nights, tmp_path, name, is_on_a_disk):
    store.publish("map.tif", nights[0])
    to = "-o", store.url("map.tif"), "--confidence", tmp_path / name if is_on_a_disk else store.url(name)
    is_its_commit = lambda it: it.command == "PUT" and it.key == ".seamline/map.tif/log/00000005.json"
    store.bucket.once(is_its_commit, lambda _: error(403, "AccessDenied"))
    for code in 1, 0:
        assert store.run(*nights[1].command, *to).returncode == code
        path = (tmp_path if is_on_a_disk else store.now()) / name
        assert (path.is_file() or (path / "confidence/.zarray").exists()) == (code == 0)
