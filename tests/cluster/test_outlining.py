"""Polygons that a cluster's nodes outline, and polygons in a store. One process on a disk gives the bytes to expect."""

import os
import re
import sys
import threading
import warnings
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import rasterio
import zarr
from scipy import ndimage

import jobs
import rasters
import rig
import seamline
import users
from bucket import error
from seamline import _commands

DEGREES = {"crs": "EPSG:4326", "transform": rasterio.Affine(1e-4, 0, 10, 0, -1e-4, 60)}


@pytest.fixture(autouse=True)
def small_parts(monkeypatch, tmp_path):
    """So a small map has many squares, patches that are cut, and several files."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", 5)
    monkeypatch.setattr("seamline._outlines.VERTICES_MAX", 700)
    monkeypatch.setattr("seamline._outlines.FILE_BYTES", 8_000)


def codes_of(seed, shape=(150, 170)):
    fields = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=(3, *shape)), (0, 1.5, 1.5))
    return np.uint8([3, 7, 255])[(fields + [[[0.15]], [[0]], [[-0.1]]]).argmax(0)]


def content(folder):
    return {file.name: file.read_bytes() for file in Path(folder).iterdir()}


def outlined(labels, **options):
    """The files, and the warnings."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        files = content(seamline.polygons(labels, "out.parquet", overwrite=True, threads=2, **options))
    return files, [str(it.message) for it in caught if "outlined here" in str(it.message)]


def write_zarr(codes):
    zarr.create_array("map.zarr", data=codes, chunks=(20, 20), fill_value=255, zarr_format=2)
    return "map.zarr"


def test_a_cluster_writes_the_bytes_of_one_process(calm):
    mosaic = rasters.write_mosaic(Path("map.vrt"), codes_of(2)[None], [40, 90], [35, 120], leave_out=[4], nodata=255)
    for labels, simplify in [
        (rasters.write("plain.tif", codes_of(0), nodata=255), None),
        (rasters.write("degrees.tif", codes_of(1), nodata=255, **DEGREES), 1.5),
        (mosaic, 2),
        (write_zarr(codes_of(3)), None),
    ]:
        alone = outlined(labels, simplify=simplify)
        assert len(alone[0]) > 1 and outlined(labels, simplify=simplify, cluster=calm.folder) == alone


def test_a_bad_map_is_refused_as_without_a_cluster(calm):
    with pytest.raises(seamline.BadInput, match="holds 2.5"):
        outlined(rasters.write("bad.tif", np.float32([[1, 2.5]])), cluster=calm.folder)
    assert not Path("out.parquet").exists()


def test_a_child_that_was_started_for_polygons_reads_the_uploads_of_later_jobs(up, endless):
    cluster = up(1)
    outlined(rasters.write("map.tif", codes_of(8), nodata=255), cluster=cluster.folder)
    # The long job keeps the node's child alive.
    cluster.follow(*endless, "--patience", 1000, "--priority", "low").advance()
    Path("pair.uai").write_text("MARKOV\n2\n2 2\n2\n1 0\n2 0 1\n2\n1 3\n4\n2 1 1 2\n")
    cluster.ask("label", "pair.uai", "--upload", "-o", "labels.npy")
    assert np.load("labels.npy").tolist() == [1, 1]


def test_nodes_outline_only_what_their_user_may_read(folders, tmp_path):
    (root := tmp_path / "root").mkdir()
    cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", root, roots=[root])
    for name, *role in ["alice"], ["bob"], ["viewer", "--role", "viewer"]:
        Path(name).write_text(users.add(cluster, name, *role))
    scores, labels = rasters.write(root / "scores.tif", rasters.speckled(0, 50, 50)[1]), root / "map.tif"
    login = "--cluster", cluster.folder, "--token-file", "alice"
    rig.succeed("label", scores, *rasters.LOGITS, "-o", labels, "--name", "hers", "--detach", *login)
    rig.until(labels.exists, "the map")
    alone, _ = outlined(labels)
    assert outlined(labels, cluster=cluster.folder, token_file="alice") == (alone, [])
    files, [warning] = outlined(labels, cluster=cluster.folder, token_file="bob")
    assert files == alone and warning.startswith("4 of") and "not shared with you" in warning
    with pytest.raises(seamline.Error, match="role"):
        outlined(labels, cluster=cluster.folder, token_file="viewer")
    Path("outside.tif").write_bytes(labels.read_bytes())
    files, [warning] = outlined("outside.tif", cluster=cluster.folder)
    assert files == alone and warning.startswith("4 of")


@pytest.mark.parametrize("fault, count", [("kill", 1), ("freeze", 1), ("kill", 3)])
def test_nodes_that_fail_in_the_middle_change_no_byte(bucket, folders, fault, count):
    bucket.upload(Path(write_zarr(codes_of(4))).absolute())
    cluster = folders().up("--nodes", 3, "--threads", 1, roots=["s3://bucket"])
    alone, _ = outlined("s3://bucket/map.zarr")
    met = bucket.once(
        lambda it: it.key.endswith("/2.2"), lambda _: getattr(cluster, fault)(*[*cluster.pids][:count]) and None
    )
    files, warned = outlined("s3://bucket/map.zarr", cluster=cluster.folder)
    assert met and files == alone and (warned or count < 3)


def test_the_squares_of_a_node_that_creeps_are_outlined_by_another(bucket, folders, monkeypatch):
    """The slow node gets an answer every three seconds, and would need a quarter of an hour for a square.

    The others may idle for twenty of those answers, and for one more for each during which they have read. A square is
    overdue by the time that the others take, so a loaded machine stretches both counts alike.
    """
    zarr.create_array("map.zarr", data=codes_of(4), chunks=(5, 5), fill_value=255, zarr_format=2)
    bucket.upload(Path("map.zarr").absolute())
    cluster = folders().up("--nodes", 3, "--threads", 1, roots=["s3://bucket"])
    cluster.voters()
    alone, turn, is_over, slowed = outlined("s3://bucket/map.zarr"), threading.Lock(), threading.Event(), []
    cluster.kill(slow := next(name for name in cluster.pids if name != cluster.leader()))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "slow")
    cluster.start(slow)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", bucket.env["AWS_ACCESS_KEY_ID"])
    rig.until(lambda: all(node["up"] for node in cluster.ask("nodes")), "all nodes")

    read_by_others, were_idle = [], []

    def meddle(request):
        if not re.search(r"/\d+\.\d+$", request.key):
            return
        if "Credential=slow/" not in request.headers["Authorization"]:
            return read_by_others.append(request.key)
        with turn:
            slowed.append(request.key)
            before = len(read_by_others)
            if not is_over.wait(3):
                were_idle.append(len(read_by_others) == before)
            if were_idle.count(True) >= 20 + were_idle.count(False):
                is_over.set()

    bucket.meddle = meddle
    try:
        assert outlined("s3://bucket/map.zarr", cluster=cluster.folder) == alone
        assert not is_over.is_set(), "the others have waited for the slow node"
        assert slowed and set(slowed) <= set(read_by_others)
    finally:
        is_over.set()


def test_a_folder_in_a_store_is_whole_or_refused_by_its_readers(bucket, tmp_path):
    def stored():
        return {key.split("/")[1]: body for key, (body, _) in bucket.objects.items()}

    labels, url = rasters.write("map.tif", codes_of(5), nodata=255), "s3://bucket/out.parquet"
    other, (alone, _) = rasters.write("other.tif", codes_of(6), nodata=255), outlined(labels)
    for name in sorted(alone)[1:]:
        bucket.objects.clear()
        bucket.meddle = lambda it, name=name: error(403, "AccessDenied") if it.key.endswith(name) else None
        with pytest.raises(seamline.Failed):
            seamline.polygons(labels, url)
        bucket.meddle = lambda _: None
        with pytest.raises(pyarrow.ArrowInvalid):
            pyarrow.parquet.read_table(bucket.download(tmp_path / name) / "out.parquet")
        with pytest.raises(seamline.BadInput, match="name another"):
            seamline.polygons(other, url, overwrite=True)
        seamline.polygons(labels, url)
        assert stored() == alone
    with pytest.raises(seamline.BadInput, match="name another"):
        seamline.polygons(other, url, overwrite=True)
    assert len(alone) > 2 and stored() == alone


def test_the_program_hands_the_packages_commands_over(calm):
    listed = re.findall(r"^  (\w+) +(.*)", jobs.succeed("--help").partition("Python package:")[2], re.MULTILINE)
    assert listed == [(name, run.__doc__) for name, run in _commands.COMMANDS.items()]
    Path("seamline.py").write_text("raise SystemExit('the current folder was searched')")
    labels, env = rasters.write("map.tif", codes_of(7), nodata=255), os.environ | {"SEAMLINE_PYTHON": sys.executable}
    jobs.succeed("polygons", labels, "-o", "out.parquet", "--cluster", calm.folder, env=env)
    assert sum(pyarrow.parquet.read_table("out.parquet")["pixels"].to_pylist()) == (codes_of(7) != 255).sum()
    lacking = jobs.run("areas", labels, env=env | {"SEAMLINE_PYTHON": "no-such-python"})
    assert lacking.returncode == 2 and "Python package" in lacking.stderr
