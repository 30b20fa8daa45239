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


@pytest.mark.parametrize(
    "record", [pytest.param(3, marks=pytest.mark.known_bug("X244")), pytest.param(2, id="control")]
)
def test_a_run_that_fails_in_its_confidence_leaves_the_old_one(store, nights, record):
    _, second = fail_at(store, nights, "sure.tif", record)
    is_its_own = store.files()["sure.tif"] == second
    assert is_its_own
