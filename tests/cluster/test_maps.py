"""Rasters on a cluster: read by the nodes or uploaded, written by the nodes in pieces, and fenced in."""
import json
import subprocess
import threading
import uuid

import pytest

xarray = pytest.importorskip("xarray")
pytest.importorskip("rasterio")

import jobs  # noqa: E402
import rasters  # noqa: E402
import rig  # noqa: E402
import stores  # noqa: E402
from rasters import LOGITS  # noqa: E402
from writers import leftovers  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")

SETTINGS = (*LOGITS, "--tile", 300, "--max-rounds", 3)
NODES = ("--nodes", 4, "--threads", 1)


@pytest.fixture(scope="module")
def strip(tmp_path_factory):
    """A mosaic with a file missing, whose result has eight pieces, and its answer from one process."""
    folder, scores = tmp_path_factory.mktemp("strip"), rasters.speckled(12, 70, 8000, classes=3)[1]
    model = rasters.write_mosaic(folder / "a.vrt", scores, [30], [1500, 5000], leave_out=[4], compress="zstd")
    return model, jobs.label(model, *SETTINGS)


def labels_of(path):
    return xarray.open_zarr(path, chunks=None).labels.fillna(255) if path.suffix == ".zarr" else rasters.read(path)


def test_nodes_write_the_pieces_where_they_may_and_the_client_where_not(folders, strip, tmp_path):
    (model, expected), out = strip, tmp_path / "out"
    out.mkdir()
    cluster = folders().up(*NODES, f"--allow-write={out}", roots=[model.parent])
    client = cluster.follow(model, *SETTINGS)
    assert "uploaded" not in client.end()[1] and client.job().answer == expected.answer
    fetch = lambda path, *more: jobs.run("fetch", client.id(), "--cluster", cluster.folder, "-o", path, *more)
    for path in (out / "b.vrt", out / "b.zarr", tmp_path / "b.vrt", tmp_path / "b.zarr", out / "b.tif"):
        process = fetch(path)
        assert process.returncode == 0 and (labels_of(path) == expected.labels).all()
        assert ("8 of its 8 pieces by the nodes" in process.stdout + process.stderr) == (path.parent == out and path.suffix != ".tif")
    assert fetch(out / "part.vrt", "--window", "7,1111,50x3000").returncode == 0
    with rasters.rasterio.open(out / "part.vrt") as part:
        assert (part.read(1) == expected.labels[7:57, 1111:4111]).all() and part.xy(0, 0, offset="ul") == pytest.approx(rasters.TRANSFORM @ (1111, 7))

    # A viewer gets the same map, but no node writes for them or opens the model.
    (tmp_path / "viewer").write_text(rig.succeed("user", "add", "viewer", "--role", "viewer", "--cluster", cluster.folder))
    process = fetch(out / "seen.zarr", "--token-file", tmp_path / "viewer")
    assert (labels_of(out / "seen.zarr") == expected.labels).all() and "by the nodes" not in process.stdout
    process = fetch(out / "c.zarr", "--confidence", out / "d.zarr", "--token-file", tmp_path / "viewer")
    assert process.returncode == 2 and "takes the role" in process.stderr and not list(out.glob("[cd]*"))
    assert not leftovers(out) and [path.name for path in out.glob(".*")] == [".seamline"]


@pytest.mark.parametrize("upload", [(), ("--upload",)])
def test_the_nodes_make_the_very_files_of_one_process(calm, tmp_path, upload):
    """They may write nowhere, so they send their blocks. With --upload the model is gone before the confidence is made."""
    model = rasters.write(tmp_path / "a.tif", rasters.speckled(3, 1100, 2500, classes=3)[1])
    files = lambda name: ("-o", tmp_path / f"{name}.tif", "--confidence", tmp_path / f"{name}-sure.tif")
    rasters.run("label", model, *SETTINGS, *files("alone"))
    job = calm.ask("label", model, *SETTINGS, *files("nodes"), *upload)[0]["job"]
    if upload:
        model.unlink()
    calm.ask("fetch", job, "-o", tmp_path / "part.npy", "--confidence", tmp_path / "part.zarr", "--window", "70,1000,1030x1301")
    for ending in (".tif", "-sure.tif"):
        assert (tmp_path / f"nodes{ending}").read_bytes() == (tmp_path / f"alone{ending}").read_bytes()
    part = xarray.open_zarr(tmp_path / "part.zarr", chunks=None).confidence
    assert (part == rasters.read(tmp_path / "alone-sure.tif")[70:, 1000:2301]).all()
    if not upload:
        # A painter that is still open may have all the values that it needs.
        rig.until(lambda: not any(rig.processes_running("quarantine", pid) for pid in calm.pids.values()), "the nodes to close the model")
        model.unlink()
        process = jobs.run("fetch", job, "--cluster", calm.folder, *files("late"))
        assert process.returncode == 1 and "a.tif" in process.stderr and not list(tmp_path.glob("*late*"))


def test_a_mosaic_cannot_lead_a_node_out_of_its_roots(folders, strip, tmp_path):
    (model, expected), allowed = strip, tmp_path / "allowed"
    allowed.mkdir()
    (allowed / "far.vrt").write_text(model.read_text().replace("parts/", f"{model.parent}/parts/"))
    (allowed / "linked.vrt").write_text(model.read_text())
    (allowed / "parts").symlink_to(model.parent / "parts")
    with stores.web(model.parent / "parts") as forbidden, stores.web(allowed) as port:
        redirected = f"http://127.0.0.1:{port}/to/{forbidden}/"
        (allowed / "redirected.vrt").write_text(model.read_text().replace("parts/", "/vsicurl/" + redirected))
        cluster = folders().up(*NODES, roots=[allowed, f"http://127.0.0.1:{port}"])
        for name in ("far.vrt", "linked.vrt", "redirected.vrt"):
            # The client may read it all, so it uploads the grid, holes included.
            client = cluster.follow(allowed / name, *SETTINGS)
            said = client.end()[1]
            assert "has to be uploaded" in said and "not allowed" in said, said
            assert client.job().answer == expected.answer


def test_a_sidecar_outside_the_roots_is_neither_read_nor_passed_over(folders, tmp_path):
    (allowed := tmp_path / "allowed").mkdir()
    model = rasters.write(allowed / "a.tif", rasters.speckled(1, 60, 70)[1])
    without = jobs.label(model, *SETTINGS).answer
    (tmp_path / "far.xml").write_text('<PAMDataset><PAMRasterBand band="2"><Offset>3</Offset></PAMRasterBand></PAMDataset>')
    (allowed / "a.tif.aux.xml").symlink_to(tmp_path / "far.xml")
    client = folders().up("--nodes", 1, roots=[allowed]).follow(model, *SETTINGS)
    assert "not allowed" in client.end()[1] and client.job().answer == jobs.label(model, *SETTINGS).answer != without


@pytest.mark.parametrize("out", ["b.vrt", "b.zarr"])
def test_s3_to_s3_while_the_nodes_that_write_die_and_freeze(folders, strip, tmp_path, monkeypatch, out):
    (model, expected), is_writing, struck = strip, threading.Event(), []

    def hold_the_first_writes(method, path):
        is_piece = method == "PUT" and (path.endswith(".tif") or "/labels/0" in path)
        if is_piece and not is_writing.is_set():
            struck.append(path)
            return "hang"

    with stores.s3(uuid.uuid4().hex) as s3, stores.serving(stores.Proxy(s3.port, hold_the_first_writes)) as port:
        s3.upload(model.parent)
        for name, value in (s3.env(port) | {"SEAMLINE_STORE_TIMEOUT": "3"}).items():
            monkeypatch.setenv(name, value)
        cluster = folders().up("--nodes", 5, "--threads", 1, f"--allow-write={s3.url}/out", roots=[s3.url])
        command = [jobs.binary(), "label", f"{s3.url}/a.vrt", *SETTINGS, "-o", f"{s3.url}/out/{out}", "--cluster", cluster.folder]
        client = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            rig.until(lambda: len(set(struck)) >= 5 or client.poll() is not None, "every node to be in the middle of a piece")
            victims = cluster.workers()
            cluster.kill(victims[0])
            cluster.freeze(victims[1])
            assert not [key for key in s3.keys() if key in ("out/b.vrt", "out/b.zarr/.zgroup")]
            is_writing.set()
            said = client.communicate(timeout=rig.HANG_SECONDS)[0]
        finally:
            client.kill()
        cluster.thaw(victims[1])
        assert client.returncode == 0 and "8 of its 8 pieces by the nodes" in said and "uploaded" not in said, said
        assert (labels_of(s3.download(tmp_path / "bucket") / "out" / out) == expected.labels).all()
        kept = json.dumps(cluster.jobs()).encode() + b"".join(log.read_bytes() for log in cluster.folder.glob("logs/*"))
    assert stores.SECRET.encode() not in kept and stores.KEY.encode() not in kept
