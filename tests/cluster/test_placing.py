"""The nodes write a large Zarr's chunks straight to their names in a store."""

import json
import shutil

import pytest

xarray = pytest.importorskip("xarray")
zarr = pytest.importorskip("zarr")

import jobs  # noqa: E402
import rig  # noqa: E402
import stores  # noqa: E402
from bucket import Bucket, error  # noqa: E402
from writers import without_logs  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")

# Nine rows of eight chunks.
SHAPE, CHUNKS = (4100, 3600), 72
OPTIONS = "--scores", "probabilities", "--trust-input"


def scores(folder, winner):
    """Each pixel has the same class."""
    path = folder / f"{winner}.zarr"
    array = zarr.create_array(path, shape=(2, *SHAPE), chunks=(2, 1024, 1024), dtype="u1", overwrite=True)
    array[winner], array[1 - winner] = 200, 55
    return path


def labels_at(path):
    return xarray.open_zarr(path, chunks=None, mask_and_scale=False).labels.values


def classes_at(path):
    labels = labels_at(path)
    return {labels.min(), labels.max()}


def test_placed_chunks_are_not_copied_go_with_a_cancel_and_outlast_their_publisher(up, monkeypatch, tmp_path):
    with stores.serving(bucket := Bucket(tmp_path)):
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        (inputs := tmp_path / "inputs").mkdir()
        cluster, requests = up(3, "--allow-write=s3://bucket", f"--allow-read={inputs}"), []

        def detach(winner):
            words = scores(inputs, winner), *OPTIONS, "-o", "s3://bucket/map.zarr", "--detach"
            return cluster.ask("label", *words)[0]["job"]

        def has_all_but_one():
            return (
                sum(key.startswith("map.zarr/") and key.count("/") == 3 for key in list(bucket.objects)) == CHUNKS - 1
            )

        def classes_in_a_copy(name):
            with bucket.lock:
                return classes_at(bucket.download(tmp_path / name) / "map.zarr")

        bucket.meddle = lambda request: requests.append((request.key, request.source))
        cluster.ask("watch", detach(0))
        assert not [key for key, source in requests if source and key.startswith("map.zarr/labels/0.")]
        assert classes_in_a_copy("first") == {0}

        before = set(without_logs(list(bucket.objects)))
        bucket.meddle = lambda request: error(503, "SlowDown") if request.key == "map.zarr/labels/8/7" else None
        job = detach(1)
        rig.until(has_all_but_one, "chunks beside those of the old map")
        cluster.ask("cancel", job)
        rig.until(lambda: cluster.status(job)["state"] == "cancelled", "the end")
        rig.until(lambda: set(without_logs(list(bucket.objects))) == before, "its chunks to go")

        job = detach(1)
        rig.until(has_all_but_one, "the same again")
        cluster.kill(*(publishers := cluster.publishers()))
        bucket.meddle = lambda request: requests.append((request.key, request.command))
        cluster.start(*publishers)
        cluster.ask("watch", job)
        assert classes_in_a_copy("second") == {1}
        tombstones = {key for key, (content, _) in bucket.objects.copy().items() if b"has replaced this" in content}
        written = [key for key, verb in requests if key.startswith("map.zarr/labels/") and verb == "PUT"]
        assert len(tombstones) == CHUNKS and sum(key not in tombstones for key in written) < CHUNKS // 2


def test_a_store_that_cannot_delete_safely_takes_one_version_after_another(real_s3, monkeypatch, tmp_path):
    staged = []
    with stores.serving(stores.Proxy(real_s3.port, lambda _, path: staged.append("/parts/" in path))) as port:
        for name, value in real_s3.env(port).items():
            monkeypatch.setenv(name, value)
        for version in range(3):
            jobs.succeed("label", scores(tmp_path, version % 2), *OPTIONS, "-o", f"{real_s3.url}/map.zarr")
            assert classes_at(real_s3.download(tmp_path / str(version), "map.zarr") / "map.zarr") == {version % 2}
        array = zarr.open_array(tmp_path / "0.zarr")
        array[:, :40, :40] = array[:, :40, :40][::-1]
        jobs.succeed("label", tmp_path / "0.zarr", *OPTIONS, "--update", "-o", f"{real_s3.url}/map.zarr")
        assert labels_at(real_s3.download(tmp_path / "updated", "map.zarr") / "map.zarr").sum() == 40 * 40
    assert sum(staged) < CHUNKS // 2


@pytest.mark.skipif(not shutil.which("azurite-blob"), reason="needs Azurite: run `tools/need.sh azure`")
def test_azure_takes_chunks_under_their_own_names_too(monkeypatch, tmp_path):
    with stores.azure(shutil.which("azurite-blob"), "maps", tmp_path) as env:
        for name, value in env.items():
            monkeypatch.setenv(name, value)
        for winner in range(2):
            jobs.succeed("label", scores(tmp_path, winner), *OPTIONS, "-o", "az://maps/map.zarr")
        copy = stores.Container(env, "maps").download(tmp_path / "copy")
    events = [json.loads(path.read_text())["event"] for path in copy.glob(".seamline/map.zarr/log/*")]
    assert [len(event["commit"]["placed"]) for event in events if "commit" in event] == [CHUNKS] * 2
    assert classes_at(copy / "map.zarr") == {1}
