"""Writers that are overtaken, killed or refused half way, and requests that reach a store long after they were sent."""
import itertools
import json
import os
import platform
import re
import shutil
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path

import numpy as np
import pytest
from rasterio.transform import Affine

import jobs
import rasters
import stores
from rasters import LOGITS, TRANSFORM
from writers import EARLIER, FIRST, LATER, OTHER, SCORES, SECONDS, Recorder, first_category, holds, kill_at, leftovers, legend, needs_strace, overtake, run, send, started, succeed, traced, views, without_logs, writes_of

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


@pytest.mark.parametrize("first", [FIRST, LATER], ids=["over another map", "over the same map"])
@pytest.mark.parametrize("last", ["POST .*uploadId", "PUT /[^/]*/map.tif$"], ids=["of its upload", "of its install"])
def test_a_tif_is_written_though_the_answer_to_its_last_request_is_lost(first, last, labels, s3, tmp_path):
    """F104."""
    url, tries = f"{s3.url}/map.tif", []

    def mischief(method, path):
        if re.match(last, f"{method} {path}"):
            tries.append(path)
            return "cut" if len(tries) == 1 else None

    succeed("label", first, "-o", url, env=s3.env())
    with stores.serving(stores.Proxy(s3.port, mischief)) as port:
        succeed("label", LATER, "-o", url, env=s3.env(port))
    assert len(tries) > 1 and holds(s3.download(tmp_path) / "map.tif", labels[LATER])


@pytest.mark.parametrize("change", ["grid", "kind"])
def test_a_late_deletion_leaves_the_later_zarr_alone(change, tmp_path):
    """F9. In a store without conditional deletions. It is fair to refuse such a change there."""
    model = rasters.write(tmp_path / "a.tif", SCORES)
    moved = rasters.write(tmp_path / "b.tif", OTHER, transform=TRANSFORM @ Affine.translation(7, 0))
    with stores.s3(uuid.uuid4().hex, heeds_conditions="of puts and uploads") as s3:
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


def assert_no_late_requests_harm(store, out, first, labels, tmp_path):
    url = f"{store.url}/{out}"
    if first:
        succeed("label", first, "-o", url, env=store.env())
    late = writes_of(store, "label", EARLIER, "-o", url)
    assert holds(store.download(tmp_path / "earlier") / out, labels[EARLIER])
    # A Zarr's chunks have their names again in the next map but one.
    for _ in range(2):
        succeed("label", LATER, "-o", url, env=store.env())
    content = lambda folder: {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    published = content(store.download(tmp_path / "before"))
    assert late and holds(tmp_path / "before" / out, labels[LATER])
    for step, request in enumerate(late):
        send(store.port, *request)
        now = content(store.download(tmp_path / str(step)))
        assert holds(tmp_path / str(step) / out, labels[LATER]), f"{request[:2]} has harmed the later map"
        assert now.get(Path(out)) == published.get(Path(out))


@pytest.mark.parametrize("first", [FIRST, None], ids=["over another map", "over nothing"])
@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_late_requests_do_no_harm_in_a_store_that_heeds_only_the_conditions_of_puts_and_uploads(out, first, labels, tmp_path):
    """F27. All of a writer's requests arrive again, in their order."""
    with stores.s3(uuid.uuid4().hex, heeds_conditions="of puts and uploads") as s3:
        assert_no_late_requests_harm(s3, out, first, labels, tmp_path)
        assert not [it for it in s3.client.list_multipart_uploads(Bucket=s3.bucket).get("Uploads", []) if has_parts(s3, it)]


def has_parts(s3, upload):
    return s3.client.list_parts(Bucket=s3.bucket, Key=upload["Key"], UploadId=upload["UploadId"]).get("Parts")


@pytest.mark.parametrize("out", ["map.vrt", "map.zarr"])
def test_late_requests_do_no_harm_in_googles_store(out, labels, tmp_path):
    """F27. Its XML API is S3's, but its conditions name generations."""
    with stores.s3(uuid.uuid4().hex) as s3:
        s3.client.put_bucket_policy(Bucket=s3.bucket, Policy=json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}]}))
        s3.url, s3.env = f"gs://{s3.bucket}", lambda port=s3.port: {"STORAGE_EMULATOR_HOST": f"http://127.0.0.1:{port}"}
        assert_no_late_requests_harm(s3, out, FIRST, labels, tmp_path)


@pytest.mark.skipif(not shutil.which("azurite-blob"), reason="needs Azurite: run `tools/need.sh azure`")
@pytest.mark.parametrize("first", [FIRST, None], ids=["over another map", "over nothing"])
@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_late_requests_do_no_harm_in_azure(out, first, labels, tmp_path):
    """F27, F31."""
    with stores.azure(shutil.which("azurite-blob"), "maps", tmp_path) as env:
        assert_no_late_requests_harm(stores.Container(env, "maps"), out, first, labels, tmp_path)


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_a_claim_that_arrives_again_revives_no_writer(out, labels, s3, tmp_path):
    """The earlier writer is held at its first request after its claim."""
    url, is_held, go_on = f"{s3.url}/{out}", threading.Event(), threading.Event()
    recorder = stores.Proxy(s3.port, None)
    recorder.RequestHandlerClass, recorder.writes = Recorder, []

    def judge(*_):
        if any("/log/" in path for _, path, *_ in recorder.writes):
            is_held.set()
            return go_on

    with stores.serving(recorder) as recorded, stores.serving(stores.Proxy(recorded, judge)) as port:
        with started(jobs.command("label", EARLIER, "-o", url), env=os.environ | s3.env(port), stdout=subprocess.DEVNULL) as writer:
            assert is_held.wait(SECONDS)
            succeed("label", LATER, "-o", url, env=s3.env())
            for request in recorder.writes:
                send(s3.port, *request)
            go_on.set()
            assert writer.wait() == 1
    assert holds(s3.download(tmp_path) / out, labels[LATER])


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_a_store_that_ignores_conditions_takes_only_new_names(out, labels, tmp_path):
    with stores.s3(uuid.uuid4().hex, heeds_conditions=False) as s3:
        succeed("label", FIRST, "-o", f"{s3.url}/{out}", env=s3.env())
        assert "ignores the conditions" in rasters.refusal("label", LATER, "-o", f"{s3.url}/{out}", "--overwrite", env=s3.env())
        assert holds(s3.download(tmp_path) / out, labels[FIRST])


def test_no_mask_is_deleted_in_a_store_where_that_could_come_late(tmp_path):
    """F36."""
    with stores.s3(uuid.uuid4().hex, heeds_conditions="of puts and uploads") as s3:
        for out in ("map.tif", "map.vrt"):
            succeed("label", FIRST, "-o", f"{s3.url}/{out}", env=s3.env())
            s3.client.put_object(Bucket=s3.bucket, Key=f"{out}.msk", Body=b"painted by hand")
            before = s3.keys()
            assert "remove that first" in rasters.refusal("label", LATER, "-o", f"{s3.url}/{out}", env=s3.env())
            assert without_logs(s3.keys()) == without_logs(before)


@needs_strace
def test_a_late_writer_of_a_plain_file_leaves_the_later_ones_sidecar_alone(tmp_path):
    """F37. It is frozen when it has found the old sidecar, for the first time and for the last."""
    out, sidecar = tmp_path / "map.png", tmp_path / "map.png.aux.xml"

    def later():
        succeed("label", LATER, "-o", out)
        sidecar.write_text("<PAMDataset/>")

    for step in itertools.count(1):
        later()
        expected = out.read_bytes()
        if not overtake("statx", step, ("label", EARLIER, "-o", out), later, only=sidecar):
            break
        assert out.read_bytes() == expected and sidecar.exists()
        assert sorted(os.listdir(tmp_path)) == [".seamline", out.name, sidecar.name] and not leftovers(tmp_path)
    assert step > 1 and not sidecar.exists()


@needs_strace
def test_a_late_writer_of_a_first_zarr_never_moves_the_later_one_aside(labels, tmp_path):
    """F44. It is frozen at each of its looks at its own folders. To rename a folder changes its `ctime`, even if it is put back."""
    out, published = tmp_path / "map.zarr", []

    def later():
        succeed("label", LATER, "-o", out)
        published.append(out.stat().st_ctime_ns)

    trace = subprocess.run(["strace", "-qq", "-e", "trace=statx", *jobs.command("label", EARLIER, "-o", out)], capture_output=True, text=True, timeout=SECONDS)
    calls = [line for line in trace.stderr.splitlines() if line.startswith("statx(")]
    looks = [step for step, call in enumerate(calls, 1) if re.search(r'/(drafts|installs)/.*stx_mask', call)]
    assert looks
    for step in looks:
        shutil.rmtree(out), shutil.rmtree(tmp_path / ".seamline")
        assert overtake("statx", step, ("label", EARLIER, "-o", out), later)
        assert holds(out, labels[LATER]) and out.stat().st_ctime_ns == published[-1]


def without_exchange(call, injection, *arguments):
    """A traced command whose file system cannot exchange two names, as NFS cannot."""
    return ["strace", "-qq", "-e", f"trace={call},renameat2", "-e", "inject=renameat2:error=EINVAL", "-e", f"inject={call}:{injection}", *jobs.command(*arguments)]


def calls_round_the_exchange(call, out):
    """How many such calls a writer makes before it tries to exchange its folder, and how many in all."""
    trace = subprocess.run(without_exchange(call, "signal=KILL:when=60000", "label", FIRST, "-o", out), capture_output=True, text=True, timeout=SECONDS)
    before, is_refused, _ = trace.stderr.partition("RENAME_EXCHANGE")
    assert trace.returncode == 0 and is_refused
    return [len(re.findall(r"^(?!renameat2)\w+\(", text, re.MULTILINE)) for text in (before, trace.stderr)]


@needs_strace
def test_a_late_writer_moves_no_later_zarr_aside_where_names_cannot_be_exchanged(labels, tmp_path):
    """F47. It is frozen at each of its looks after that has failed."""
    out = tmp_path / "map.zarr"
    for _ in range(6):
        succeed("label", FIRST, "-o", out)
    before, total = calls_round_the_exchange("statx", out)
    assert total > before
    for step in range(before, total):
        with started(without_exchange("statx", f"signal=STOP:when={step + 1}", "label", EARLIER, "-o", out), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as writer:
            assert any("stopped by SIGSTOP" in line for line in writer.stderr)
            succeed("label", LATER, "-o", out)
            published = out.stat().st_ctime_ns
            os.killpg(writer.pid, signal.SIGCONT)
            writer.stderr.read()
            assert writer.wait() in (0, 1)
        assert holds(out, labels[LATER]) and out.stat().st_ctime_ns == published and not leftovers(tmp_path)


@needs_strace
def test_a_killed_writer_loses_no_zarr_where_names_cannot_be_exchanged(labels, tmp_path):
    """F47. It is killed before each of its last renames, and the next writer before its first own step towards OUT."""
    out, rename = tmp_path / "map.zarr", "rename" if platform.machine() == "x86_64" else "renameat"
    for _ in range(6):
        succeed("label", FIRST, "-o", out)
    before, total = calls_round_the_exchange(rename, out)
    assert total >= before + 2
    for step in range(before, total):
        killed = subprocess.run(without_exchange(rename, f"signal=KILL:when={step + 1}", "label", EARLIER, "-o", out), capture_output=True, text=True, timeout=SECONDS)
        assert "RENAME_EXCHANGE" in killed.stderr and killed.returncode != 0
        assert subprocess.run(traced("linkat", "signal=KILL", "label", LATER, "-o", out), capture_output=True, timeout=SECONDS).returncode != 0
        assert holds(out, labels[FIRST]) or holds(out, labels[EARLIER])
        assert calls_round_the_exchange(rename, out)
        assert holds(out, labels[FIRST]) and not leftovers(tmp_path)


@needs_strace
@pytest.mark.parametrize("model", ["mosaic:9x9,seed={}", "regions:40,seed={},labels=3"])
def test_a_late_export_leaves_the_later_model_alone(model, tmp_path):
    """F38."""
    content = lambda: {path.name: path.read_bytes() for path in tmp_path.iterdir() if not path.name.startswith(".")}
    exported = {}

    def later():
        succeed("export", model.format(2), "-o", tmp_path)
        exported.update(content())

    assert overtake("fsync", 1, ("export", model.format(1), "-o", tmp_path), later, codes=(2,))
    assert content() == exported


@pytest.mark.parametrize("first", [FIRST, None], ids=["over another map", "over nothing"])
@pytest.mark.parametrize("where", [pytest.param("disk", marks=needs_strace), "store"])
def test_the_index_of_a_killed_writer_can_be_renamed(where, first, labels, s3, tmp_path):
    """F39. The writer is killed when it has moved its index, and has not recorded that."""
    out = tmp_path / "map.vrt" if where == "disk" else f"{s3.url}/map.vrt"
    if first:
        succeed("label", first, "-o", out, env=s3.env())
    folder = lambda name: tmp_path if where == "disk" else s3.download(tmp_path / name)
    if where == "disk":
        command = traced("fsync", "signal=KILL:when=" + ("1" if first else "3"), "label", EARLIER, "-o", out)
        subprocess.run([command[0], "-P", tmp_path, *command[1:]], capture_output=True, timeout=SECONDS)
        out.rename(tmp_path / "yesterday.vrt")
    else:
        moves = []
        assert kill_at(lambda method, path: moves or (method == "PUT" and path == f"/{s3.bucket}/map.vrt" and moves.append(path)), s3, "label", EARLIER, "-o", out)
        s3.client.copy_object(Bucket=s3.bucket, Key="yesterday.vrt", CopySource=f"{s3.bucket}/map.vrt")
        s3.client.delete_object(Bucket=s3.bucket, Key="map.vrt")
    before = folder("before")
    assert holds(before / "yesterday.vrt", labels[EARLIER]) and leftovers(before), "the fault did not strike"
    succeed("label", LATER, "-o", out, env=s3.env())
    assert holds(folder("after") / "yesterday.vrt", labels[EARLIER]), "yesterday's map has lost its pieces"
