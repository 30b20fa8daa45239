"""An undone confidence is no converged result. For tests/publishing."""

import pytest

import jobs
from bucket import error

pytestmark = pytest.mark.filterwarnings("ignore")

CUT_SHORT = "--max-rounds", 1, "--tile", 32, "--tolerance", 0


@pytest.mark.parametrize("one_fails", [True, pytest.param(False, id="control")])
def test_the_last_converged_map_keeps_its_confidence(store, nights, one_fails):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    jobs.output_of(store.run(*nights[0].command, *to))
    first = store.files()
    jobs.output_of(store.run(*nights[1].command, *to, *CUT_SHORT))
    if one_fails:
        is_its_commit = lambda it: it.command == "PUT" and it.key == ".seamline/map.tif/log/00000008.json"
        store.bucket.once(is_its_commit, lambda _: error(403, "AccessDenied"))
        assert store.run(*nights[2].command, *to).returncode == 1
    jobs.output_of(store.run(*nights[3].command, *to, *CUT_SHORT))
    assert [first[name] in store.files().values() for name in ("map.tif", "sure.tif")] == [True, True]
