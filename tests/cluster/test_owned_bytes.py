"""A map's owner is that of the bytes at OUT, and not whoever once had the name."""

import shutil

import numpy as np

from test_owners import publish, request_for
from users import add, ask


def test_a_name_that_was_once_ones_own_gives_no_right_to_anothers_file(up, tmp_path):
    (out := tmp_path / "results").mkdir()
    cluster = up(1, "--allow-write", out)
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    for ending in ("tif", "vrt", "zarr", "npy"):
        final, draft, hers = (out / f"{stem}.{ending}" for stem in ("final", "draft", "hers"))
        assert [publish(cluster, alice, final), publish(cluster, bob, draft, seed=2)] == ["done", "done"]
        final.rename(hers), draft.rename(final)
        assert publish(cluster, alice, final, seed=3, overwrite=True) == "refused"
        final.rename(draft), hers.rename(final)
        assert publish(cluster, alice, final, seed=3) == "done"

    shutil.copyfile(out / "draft.tif", out / "final.tif")
    assert publish(cluster, alice, out / "final.tif") == "refused"
    shutil.copyfile(next(out.glob(".seamline/final.tif/kept/*/final.tif")), out / "final.tif")
    assert publish(cluster, alice, out / "final.tif") == "done"

    (out / "final.npy").unlink(), np.save(out / "final.npy", np.zeros((64, 64), "u1"))
    assert publish(cluster, alice, out / "final.npy") == "refused"


def test_an_empty_window_is_refused(up, tmp_path):
    (out := tmp_path / "results").mkdir()
    cluster = up(1, "--allow-write", out)
    request = request_for(out / "map.tif", window={"top": 0, "left": 0, "height": 0, "width": 8})
    status, text = ask(cluster.addresses()[0], add(cluster, "alice"), "POST", "check", request)
    assert status in (400, 422) and b"is empty" in text
