"""The `predict` stores of earlier releases can be read and resumed. tests/corpus has them."""

import numpy as np
import pytest

import corpus
import seamline


def times_of_chunks(store):
    chunks = (path for path in store.rglob("[0-9]*") if path.is_file() and path.parent.name != "stamps")
    return {path: path.stat().st_mtime_ns for path in chunks}


@pytest.mark.parametrize("release", corpus.RELEASES)
@pytest.mark.parametrize("kind", ["function", "onnx"])
@pytest.mark.parametrize("state", ["partial", "finished"])
def test_the_call_that_began_an_old_store_finishes_it_and_keeps_its_chunks(release, kind, state, tmp_path):
    expected = corpus.unpack(release, "predict", tmp_path)[kind]
    store, image = tmp_path / f"predict/{kind}-{state}.zarr", np.load(tmp_path / "predict/image.npy")
    chunks = times_of_chunks(store)
    assert len(chunks) == 9 if state == "finished" else 0 < len(chunks) < 9

    network = corpus.network if kind == "function" else tmp_path / "predict/network.onnx"
    name = seamline.predict(network, image, store, corpus.WINDOW, corpus.HALO)

    assert corpus.digest_of_file(store) == expected["digest"]
    assert {path: path.stat().st_mtime_ns for path in chunks} == chunks
    labels = seamline.label(name, scores="probabilities", smoothing=0).labels
    assert (labels == image.argmax(0)).mean() > 0.99


@pytest.mark.parametrize("release", corpus.having("updates"))
def test_an_update_of_an_old_store_goes_by_its_stamps(release, tmp_path):
    corpus.unpack(release, "predict", tmp_path)
    store, image = tmp_path / "predict/onnx-finished.zarr", np.load(tmp_path / "predict/image.npy")
    chunks = times_of_chunks(store)
    image[:, :4, :4] ^= 1
    seamline.predict(tmp_path / "predict/network.onnx", image, store, corpus.WINDOW, corpus.HALO, update=True)
    assert [path for path, _ in chunks.items() - times_of_chunks(store).items()] == [store / "probabilities/0/0/0"]


@pytest.mark.parametrize("release", corpus.having("shards"))
@pytest.mark.parametrize("state", ["partial", "finished"])
def test_the_call_that_began_an_old_store_in_shards_finishes_it(release, state, tmp_path):
    expected = corpus.unpack(release, "shards", tmp_path)
    store, image = tmp_path / f"shards/{state}.zarr", np.load(tmp_path / "shards/image.npy")
    name = seamline.predict(corpus.network, image, store, corpus.WINDOW, corpus.HALO)
    assert corpus.digest(seamline.label(name, scores="probabilities", smoothing=0).labels) == expected["digest"]
    assert len([path for path in (store / "probabilities/c").rglob("*") if path.is_file()]) == 2
