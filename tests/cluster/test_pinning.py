"""One process lists a raster, and the nodes get that list as blobs."""

import json

import numpy as np
import pytest

zarr = pytest.importorskip("zarr")

import jobs  # noqa: E402
import stores  # noqa: E402
from bucket import Bucket  # noqa: E402


def test_no_node_lists_an_input_whether_the_client_or_a_node_has_pinned_it(up, monkeypatch, tmp_path):
    values = np.random.default_rng(1).integers(1, 128, (2, 448, 448), np.uint8)
    zarr.create_array(tmp_path / "a.zarr", data=values, chunks=(2, 8, 8), zarr_format=2)
    options = "--scores", "probabilities", "--trust-input", "--tile", 64, "--max-rounds", 2
    expected, listings = jobs.label(tmp_path / "a.zarr", *options).labels, []
    with stores.serving(bucket := Bucket(tmp_path)):
        bucket.upload(tmp_path / "a.zarr")
        bucket.page, bucket.meddle = (
            10_000,
            lambda request: listings.append(request) if "list-type" in request.query and not request.is_hedge else None,
        )
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        (out := tmp_path / "out").mkdir()
        cluster = up(3, "--allow-read=s3://bucket", f"--allow-write={out}")
        job = cluster.ask("label", "s3://bucket/a.zarr", *options, "--detach", "-o", out / "map.tif")[0]["job"]
        cluster.ask("watch", job)
        assert (cluster.fetch(job) == expected).all() and len(listings) == 1

        reading, config = {"scores": "probabilities", "trust_input": True}, {"tile": 64, "max_rounds": 2}
        request = {"key": "named", "model": "s3://bucket/a.zarr", "reading": reading, "config": config}
        headers = {"Authorization": f"Bearer {cluster.token()}", "Content-Type": "application/json"}
        job = json.loads(cluster.call(cluster.addresses()[0], "POST", "jobs", request, headers)[1])["job"]
        cluster.ask("watch", job)
        assert (cluster.fetch(job) == expected).all() and len(listings) == 2


def test_an_audit_looks_only_for_the_chunks_near_its_tile(up, monkeypatch, tmp_path):
    values = np.random.default_rng(1).integers(1, 128, (2, 8800, 8), np.uint8)
    zarr.create_array(tmp_path / "a.zarr", data=values, chunks=(2, 8, 8), zarr_format=2)
    reading, listings = ("--scores", "probabilities", "--trust-input"), []
    with stores.serving(bucket := Bucket(tmp_path)):
        bucket.upload(tmp_path / "a.zarr")
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        cluster = up(3, "--allow-read=s3://bucket")
        options = "--tile", 64, "--max-rounds", 2, "-o", tmp_path / "map.npy"
        job = cluster.ask("label", "s3://bucket/a.zarr", *reading, *options)[0]["job"]
        bucket.meddle = lambda request: listings.append(request) if "list-type" in request.query else None
        [audit] = cluster.ask("audit", job, *reading, "--at", "4000,0", "-o", tmp_path / "tile.npz")
        assert audit["tile"]["top"] == 3968 and not listings
