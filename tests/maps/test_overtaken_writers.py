"""Writers that are overtaken, killed or refused half way, and requests that reach a store long after they were sent."""
import re
import subprocess
import time
import uuid

import numpy as np
import pytest
from rasterio.transform import Affine

import jobs
import rasters
import stores
from rasters import LOGITS, TRANSFORM
from writers import EARLIER, FIRST, LATER, OTHER, SCORES, SECONDS, first_category, holds, kill_at, legend, needs_strace, overtake, run, send, succeed, traced, views, writes_of

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def s3():
    with stores.s3(uuid.uuid4().hex) as store:
        yield store


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FIRST, EARLIER, LATER)}


@pytest.mark.parametrize("first", [FIRST, LATER, None], ids=["over another map", "over the same map", "over nothing"])
def test_a_late_request_of_a_tif_leaves_the_later_map_alone(first, labels, s3, tmp_path):
    """F8."""
    url = f"{s3.url}/map.tif"
    if first:
        succeed("label", first, "-o", url, env=s3.env())
    late = writes_of(s3, "label", EARLIER, "-o", url)
    for step, request in enumerate(late):
        succeed("label", LATER, "-o", url, env=s3.env())
        send(s3.port, *request)
        assert holds(s3.download(tmp_path / str(step)) / "map.tif", labels[LATER]), f"{request[:2]} has put the older map back"
    assert late


@pytest.mark.parametrize("change", ["grid", "kind"])
def test_a_late_deletion_leaves_the_later_zarr_alone(change, tmp_path):
    """F9. In a store without conditional deletions. It is fair to refuse such a change there."""
    model = rasters.write(tmp_path / "a.tif", SCORES)
    moved = rasters.write(tmp_path / "b.tif", OTHER, transform=TRANSFORM @ Affine.translation(7, 0))
    with stores.s3(uuid.uuid4().hex, heeds_conditions=False) as s3:
        url = f"{s3.url}/map.zarr"
        succeed("label", model, *LOGITS, "-o", url, env=s3.env())
        late = writes_of(s3, *(("label", moved) if change == "grid" else ("marginals", model)), *LOGITS, "-o", url)
        succeed("label", model, *LOGITS, "-o", url, env=s3.env())
        expected = jobs.label(model, *LOGITS).labels
        for step, request in enumerate(it for it in late if it[0] == "DELETE" or "delete" in it[1]):
            send(s3.port, *request)
            assert holds(s3.download(tmp_path / str(step)) / "map.zarr", expected), f"{request[:2]} has broken the later map"


@pytest.mark.parametrize("out", ["map.vrt", "map.zarr"])
def test_two_late_requests_leave_the_later_map_alone(out, labels, s3, tmp_path):
    """F10."""
    url = f"{s3.url}/{out}"
    succeed("label", FIRST, "-o", url, env=s3.env())
    late = writes_of(s3, "label", EARLIER, "-o", url)
    # A store's clock has whole seconds, and a Zarr's chunks have their names again in the next map but one.
    time.sleep(1.1)
    for _ in range(2):
        succeed("label", LATER, "-o", url, env=s3.env())
    for step, request in enumerate(it for it in late if it[0] != "DELETE" and "delete" not in it[1]):
        send(s3.port, *request)
        assert holds(s3.download(tmp_path / str(step)) / out, labels[LATER]), f"{request[:2]} has harmed the later map"


@pytest.mark.parametrize("has_legend", [True, False], ids=["its own sidecar", "its deletion of sidecars"])
def test_a_late_request_leaves_the_later_maps_class_names_alone(has_legend, s3, tmp_path):
    """F11."""
    url = f"{s3.url}/map.tif"
    succeed("label", FIRST, *legend(tmp_path / "first.json", "first"), "-o", url, env=s3.env())
    late = writes_of(s3, "label", EARLIER, *legend(tmp_path / "old.json", "old")[: 2 * has_legend], "-o", url)
    succeed("label", LATER, *legend(tmp_path / "new.json", "new"), "-o", url, env=s3.env())
    for request in late:
        if "/map.tif.aux.xml" in request[1] or b"<Key>map.tif.aux.xml" in request[2]:
            send(s3.port, *request)
    assert first_category(s3.download(tmp_path / "after") / "map.tif") == "new0"


@needs_strace
def test_a_late_step_on_a_disk_leaves_the_later_maps_class_names_alone(labels, tmp_path):
    """F11."""
    out = tmp_path / "map.tif"
    later = lambda: succeed("label", LATER, *legend(tmp_path / "new.json", "new"), "-o", out)
    for step in range(1, 30):
        later()
        if not overtake("/^rename", step, ("label", EARLIER, *legend(tmp_path / "old.json", "old"), "-o", out), later):
            break
        assert holds(out, labels[LATER]) and first_category(out) == "new0", f"frozen at rename number {step}"
    assert step > 1


@needs_strace
def test_a_command_that_froze_while_it_wrote_a_tif_leaves_the_later_map_alone(labels, tmp_path):
    """F12. It is frozen when it has compressed its first block."""
    out = tmp_path / "map.tif"
    assert overtake("pwrite64", 1, ("label", EARLIER, "-o", out), lambda: succeed("label", LATER, "-o", out))
    assert holds(out, labels[LATER]), "the older map has replaced the later"


@needs_strace
def test_a_late_writer_through_a_link_leaves_the_later_map_alone(labels, tmp_path):
    """F15."""
    (tmp_path / "maps").mkdir()
    succeed("label", FIRST, "-o", tmp_path / "maps/map.tif")
    (link := tmp_path / "latest.tif").symlink_to("maps/map.tif")
    for out in (tmp_path / "maps/map.tif", link):
        assert overtake("linkat", 1, ("label", EARLIER, "-o", out), lambda: succeed("label", LATER, "-o", out))
        assert holds(out, labels[LATER]), f"the older map is back in {out.name}"


def test_the_next_writer_removes_the_parts_of_a_killed_upload(s3, tmp_path):
    """F13."""
    noise = np.random.default_rng(1).standard_normal((8, 768, 768), dtype=np.float32)
    arguments = ("marginals", rasters.write(tmp_path / "a.tif", noise), *LOGITS, "--max-rounds", 1, "-o", f"{s3.url}/map.tif")
    assert kill_at(lambda method, path: method == "POST" and "uploadId" in path, s3, *arguments)
    succeed("label", LATER, "-o", f"{s3.url}/map.tif", env=s3.env())
    assert not s3.client.list_multipart_uploads(Bucket=s3.bucket).get("Uploads")


def test_two_killed_writers_leave_no_mixture_of_their_zarrs(labels, s3, tmp_path):
    """F17."""
    url = f"{s3.url}/map.zarr"
    succeed("label", FIRST, "-o", url, env=s3.env())
    kill_at(lambda method, path: method == "PUT" and path.endswith("map.zarr/.zmetadata"), s3, "label", EARLIER, "-o", url)
    kill_at(lambda method, path: method == "PUT" and re.search("map.zarr/labels/0.1$", path), s3, "label", LATER, "-o", url)
    for view in views(s3.download(tmp_path) / "map.zarr"):
        assert view is None or any(np.array_equal(view, whole) for whole in labels.values()), "it is a mixture of two maps"
    succeed("label", LATER, "-o", url, env=s3.env())
    assert holds(s3.download(tmp_path / "mended") / "map.zarr", labels[LATER])


@pytest.mark.parametrize("fault", ["one request is denied", "the writer is killed"])
def test_a_zarr_on_another_grid_that_fails_leaves_a_map(fault, s3, tmp_path):
    """F18. It is fair to refuse another grid in a store."""
    model, url = rasters.write(tmp_path / "a.tif", SCORES), f"{s3.url}/map.zarr"
    wider = rasters.write(tmp_path / "b.tif", np.concatenate([OTHER, OTHER], 2))
    succeed("label", model, *LOGITS, "-o", url, env=s3.env())
    is_fatal = lambda method, path: method == "PUT" and path.endswith("map.zarr/x/0")
    if "killed" in fault:
        kill_at(is_fatal, s3, "label", wider, *LOGITS, "-o", url)
    else:
        denials = ["deny"]
        with stores.serving(stores.Proxy(s3.port, lambda *request: denials.pop() if denials and is_fatal(*request) else None)) as port:
            run("label", wider, *LOGITS, "-o", url, env=s3.env(port))
    after = s3.download(tmp_path / "after") / "map.zarr"
    assert any(holds(after, jobs.label(it, *LOGITS).labels) for it in (model, wider)), f"no map is left, only {s3.keys()}"


@needs_strace
def test_a_folder_that_cannot_be_synced_is_no_success(tmp_path):
    """F20."""
    (folder := tmp_path / "maps").mkdir()
    command = traced("fsync,fdatasync,syncfs", "error=EIO", "label", LATER, "-o", folder / "map.tif")
    process = subprocess.run([command[0], "-P", folder, *command[1:]], capture_output=True, text=True, timeout=SECONDS)
    assert "INJECTED" in process.stderr
    assert process.returncode != 0, "exit 0, though the map's name is not on the disk"


@needs_strace
def test_the_folder_of_a_vrts_pieces_is_synced_before_the_index_names_it(tmp_path):
    """F20."""
    succeed("label", EARLIER, "-o", tmp_path / "map.vrt")
    command = ["strace", "-f", "-qq", "-y", "-e", "trace=fsync,fdatasync,syncfs,/^rename", *jobs.command("label", LATER, "-o", tmp_path / "map.vrt")]
    calls = subprocess.run(command, capture_output=True, text=True, timeout=SECONDS).stderr
    before, is_published, _ = calls.partition(f'{tmp_path}/map.vrt"')
    assert is_published and re.search(r"syncfs|sync\(\d+<[^>]*map\.vrt\.pieces>", before)


@pytest.mark.known_bug("F27")
def test_two_late_requests_do_no_harm_in_a_store_without_conditions(labels, tmp_path):
    with stores.s3(uuid.uuid4().hex, heeds_conditions=False) as s3:
        url = f"{s3.url}/map.vrt"
        late = writes_of(s3, "label", EARLIER, "-o", url)
        succeed("label", LATER, "-o", url, env=s3.env())
        for request in (it for it in late if it[0] == "PUT" and it[1].endswith(("unfinished-index", "/map.vrt"))):
            send(s3.port, *request)
        assert holds(s3.download(tmp_path) / "map.vrt", labels[LATER])
