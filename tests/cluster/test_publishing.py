"""Jobs that own their output: the cluster writes it with no client alive, whole or not at all."""
import contextlib
import json
import subprocess
import threading
import time
import uuid

import numpy as np
import pytest

xarray = pytest.importorskip("xarray")
pytest.importorskip("rasterio")

import jobs  # noqa: E402
import rasters  # noqa: E402
import rig  # noqa: E402
import stores  # noqa: E402
from writers import without_logs  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")

MODEL, EARLIER = "mosaic:70x8000,seed=5", "mosaic:70x8000,seed=6"


def values_of(path):
    if path.suffix == ".zarr":
        [values] = xarray.open_zarr(path, chunks=None).data_vars.values()
        return values.values
    return np.load(path) if path.suffix == ".npy" else rasters.read(path)


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    """The labels and the confidence from one process, in a folder with its files."""
    folder = tmp_path_factory.mktemp("expected")
    rasters.run("label", MODEL, "-o", folder / "map.tif", "--confidence", folder / "sure.tif")
    return folder


def detach(cluster, *arguments, goal="label"):
    return cluster.ask(goal, *arguments, "--detach")[0]["job"]


def ending(cluster, job):
    return rig.until(lambda: status if (status := cluster.status(job))["state"] in ("done", "failed", "cancelled") else None, "the end")


def assert_has_the_values(folder, expected, ending_of_both):
    for name in ("map", "sure"):
        assert (values_of(folder / f"{name}{ending_of_both}") == values_of(expected / f"{name}.tif")).all()


def assert_published(folder, expected, ending_of_both):
    assert_has_the_values(folder, expected, ending_of_both)
    assert not [path for path in folder.rglob("*") if "drafts" in path.parent.parts or path.name.startswith(".seamline-")]


class Store:
    """An S3 server behind a proxy that holds or denies the writing of whatever `victims` picks."""

    def __init__(self, s3):
        self.s3, self.victims, self.mischief, self.struck = s3, lambda path: False, "hang", threading.Event()
        self.struck_keys = set()

    def judge(self, method, path):
        # A `.tif` appears when its multipart upload is completed.
        path, _, query = path.partition("?")
        is_completion = method == "POST" and query.startswith("uploadId")
        if ((method == "PUT" and not query) or is_completion) and "/kept/" not in path and self.victims(path):
            self.struck_keys.add(path.removeprefix(f"/{self.s3.bucket}/"))
            self.struck.set()
            return self.mischief

    def strike(self, *endings, mischief="hang"):
        self.struck.clear()
        self.victims, self.mischief = lambda path: path.endswith(endings), mischief

    def heal(self):
        self.victims = lambda path: False

    def content(self):
        """All but the records of the logs, and whatever is deleted meanwhile."""
        found = {}
        for key in self.keys():
            with contextlib.suppress(self.s3.client.exceptions.NoSuchKey):
                found[key] = self.s3.client.get_object(Bucket=self.s3.bucket, Key=key)["Body"].read()
        return found

    def keys(self):
        return without_logs(self.s3.keys())

    def outputs(self, ending):
        return "-o", f"{self.s3.url}/map{ending}", "--confidence", f"{self.s3.url}/sure{ending}"


@pytest.fixture
def store(monkeypatch):
    with stores.s3(uuid.uuid4().hex) as s3, contextlib.ExitStack() as stack:
        store = Store(s3)
        store.proxy = stores.Proxy(s3.port, store.judge)
        port = stack.enter_context(stores.serving(store.proxy))
        for name, value in (s3.env(port) | {"SEAMLINE_STORE_TIMEOUT": "2"}).items():
            monkeypatch.setenv(name, value)
        yield store


@pytest.fixture
def cluster(folders, store):
    """It outlasts the loss of its leader together with its publisher."""
    cluster = folders().up("--nodes", 5, "--threads", 1, f"--allow-write={store.s3.url}")
    cluster.voters()
    return cluster


LAST_PIECE = ("map.zarr/labels/0.15", "map.zarr/labels/0/15", "0-7168.tif")
LAST_DRAFTED = ("/map/labels/0.15", "0-7168.tif")


def test_every_format_and_goal_with_no_client(folders, expected, tmp_path):
    (out := tmp_path / "out").mkdir()
    cluster = folders().up("--nodes", 3, "--threads", 2, f"--allow-write={out}")
    endings = (".tif", ".vrt", ".zarr")
    submitted = [detach(cluster, MODEL, "-o", out / f"map{it}", "--confidence", out / f"sure{it}") for it in endings]
    submitted.append(detach(cluster, MODEL, "-o", out / "map.npy"))
    for job in submitted:
        assert cluster.ask("watch", job)[-1]["event"] == "done"
        assert cluster.status(job)["output"]["published"]
    for it in endings:
        assert_published(out, expected, it)
    assert (values_of(out / "map.npy") == values_of(expected / "map.tif")).all()
    for name in ("map.tif", "sure.tif"):
        assert (out / name).read_bytes() == (expected / name).read_bytes(), "so the provenance is the same too"

    scenes = ("scenes:2x40x40,seed=1,labels=3", "--labels", 3, "--max-rounds", 5)
    assert ending(cluster, detach(cluster, *scenes, "-o", out / "w.json", goal="learn"))["state"] == "done"
    jobs.succeed("learn", *scenes, "-o", tmp_path / "w.json")
    assert (out / "w.json").read_bytes() == (tmp_path / "w.json").read_bytes()

    # A key names one job with one output, and nothing is published twice.
    keyed = ("label", "mosaic:9x9,seed=1", "--cluster", cluster.folder, "--detach", "--key", "nightly", "-o")
    job = rig.succeed(*keyed, out / "a.npy").strip()
    assert "wrote" in rig.succeed("watch", job, "--cluster", cluster.folder)
    (out / "a.npy").unlink()
    assert rig.succeed(*keyed, out / "a.npy").strip() == job and jobs.run(*keyed, out / "b.npy").returncode == 2
    leader = cluster.leader()
    cluster.kill(leader)
    cluster.start(leader)
    assert ending(cluster, detach(cluster, "mosaic:9x9,seed=2", "-o", out / "c.npy"))["state"] == "done"
    assert cluster.status(job)["state"] == "done" and not (out / "a.npy").exists()


def test_an_output_that_the_nodes_may_not_write_is_refused_before_any_work(folders, tmp_path):
    (out := tmp_path / "out").mkdir()
    (out / "away").symlink_to(tmp_path)
    (tmp_path / "folder.npy").mkdir()
    model = rasters.write(out / "in.tif", rasters.speckled(1, 9, 9)[1])
    cluster = folders().up("--nodes", 1, f"--allow-write={out}")
    submit = lambda *outputs: jobs.run("label", model, *rasters.LOGITS, "--cluster", cluster.folder, "--detach", "-o", *outputs)
    outside = [tmp_path / "a.tif", tmp_path / "folder.npy", out / "away/a.zarr", out / "../a.vrt", "s3://maps/a.zarr"]
    for outputs in [(it,) for it in outside] + [(out / "a.tif", "--confidence", tmp_path / "b.tif")]:
        process = submit(*outputs)
        assert process.returncode == 2 and "--allow-write" in process.stderr, process.stderr
    assert "part of the model" in submit(model).stderr
    request = {"key": "a", "model": "mosaic:9x9", "output": {"path": "relative.tif"}}
    headers = {"Authorization": f"Bearer {cluster.token()}", "Content-Type": "application/json"}
    assert cluster.call(cluster.addresses()[0], "POST", "jobs", request, headers)[0].status == 400
    assert cluster.jobs() == [] and sorted(path.name for path in out.iterdir()) == ["away", "in.tif"]


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize(
    "out, moment",
    [(".zarr", LAST_DRAFTED), (".zarr", LAST_PIECE), (".zarr", ("map.zarr/.zmetadata",)), (".vrt", LAST_PIECE), (".vrt", ("/map.vrt",)), (".tif", ("/map.tif",))],
    ids=["zarr-pieces", "zarr-chunks", "zarr-commit", "vrt-pieces", "vrt-commit", "tif-commit"],
)
def test_another_node_publishes_when_the_leader_and_the_publisher_are_lost(cluster, store, expected, tmp_path, fault, out, moment):
    """An earlier map is in the way. A publisher that was only frozen wakes after its successor has finished."""
    for _ in ("the kept version", "the current one"):
        rasters.run("label", EARLIER, *store.outputs(out))
    earlier, files = values_of(store.s3.download(tmp_path / "earlier") / f"map{out}"), len(store.keys())
    store.strike(*moment)
    job = detach(cluster, MODEL, *store.outputs(out))
    assert store.struck.wait(rig.HANG_SECONDS)
    assert cluster.status(job)["state"] == "publishing"
    assert jobs.run("forget", job, "--cluster", cluster.folder).returncode == 2
    getattr(cluster, fault)(*(victims := cluster.leader_and_publisher()))
    assert (values_of(store.s3.download(tmp_path / "meanwhile") / f"map{out}") == earlier).all()
    store.heal()
    assert ending(cluster, job)["state"] == "done"
    assert_published(store.s3.download(tmp_path / "then"), expected, out)
    # The held piece may land at this very moment, and is then there until its node has removed it (F50). Nothing else may be.
    keys = set(store.keys())
    if moment in (LAST_PIECE, LAST_DRAFTED) and len(keys) > files:
        left = rig.until(lambda: now if len(now := set(store.keys())) == files else None, "the held piece to be removed")
        assert left <= keys and keys - left <= store.struck_keys
    else:
        assert len(keys) == files
    if fault == "freeze":
        cluster.thaw(*victims)
        rig.until(lambda: not cluster.publishers(), "the old publisher to stop")
        assert_has_the_values(store.s3.download(tmp_path / "awake"), expected, out)
        # A node that wakes repeats its requests before it learns of its successor, and removes those parts a little later.
        rig.until(lambda: len(now := set(store.keys())) == files and now <= keys, "its late parts to be removed")
        assert_has_the_values(store.s3.download(tmp_path / "later"), expected, out)


@pytest.mark.parametrize("out", [".vrt", ".zarr"])
def test_a_piece_that_lands_after_the_map_is_published_changes_nothing(cluster, store, out):
    """Its painter is frozen in the middle of the request, and repeats that when it wakes."""
    store.victims = lambda path: ".pieces/" in path or "/labels/0." in path
    job = detach(cluster, MODEL, "-o", f"{store.s3.url}/map{out}")
    rig.until(lambda: len(store.struck_keys) >= len(cluster.pids), "every node to store a piece")
    cluster.freeze(*(victims := cluster.leader_and_publisher()))
    store.heal()
    assert ending(cluster, job)["state"] == "done"
    published, has_landed = {key: it for key, it in store.content().items() if "/drafts/" not in key}, threading.Event()
    store.victims = lambda _: has_landed.set()
    cluster.thaw(*victims)
    has_landed.wait(15)
    # The request is on its way to the store by then.
    time.sleep(1)
    rig.until(lambda: store.content() == published, "the pieces to be removed")


@pytest.mark.parametrize("victim", ["leader", "publisher"])
@pytest.mark.parametrize("out", [".vrt", ".zarr"])
def test_no_stored_piece_is_written_again_when_a_node_dies(cluster, store, expected, tmp_path, out, victim):
    store.strike(*LAST_DRAFTED)
    job = detach(cluster, MODEL, "-o", f"{store.s3.url}/map{out}")
    rig.until(lambda: cluster.status(job)["output"]["progress"] > 0.8, "all pieces but the last")
    [publisher], leader, written = cluster.publishers(), cluster.leader(), []
    cluster.kill(leader if victim == "leader" else publisher)
    rig.until(lambda: len([node for node in cluster.ask("nodes") if node["up"]]) == 4, "a leader that knows of the death")
    store.victims = written.append
    assert ending(cluster, job)["state"] == "done"
    assert (values_of(store.s3.download(tmp_path) / f"map{out}") == values_of(expected / "map.tif")).all()
    assert cluster.count_in_logs("this node is publishing") == (1 if victim == "leader" else 2)
    pieces = {path.rsplit("/", 1)[1] for path in written if ".pieces/" in path or "/parts/map/labels/0." in path}
    assert pieces and pieces <= {"0-7168.tif", "0.14", "0.15"}


def test_one_lost_write_costs_the_publisher_no_lease(folders, store, monkeypatch):
    monkeypatch.delenv("SEAMLINE_STORE_TIMEOUT")
    cluster = folders().up("--nodes", 3, "--threads", 1, f"--allow-write={store.s3.url}")
    store.strike("map.zarr/.zgroup")
    job = detach(cluster, "mosaic:8x600", "-o", f"{store.s3.url}/map.zarr")
    assert store.struck.wait(rig.HANG_SECONDS)
    store.heal()
    assert ending(cluster, job)["state"] == "done" and cluster.count_in_logs("this node gives its lease back") == 0


def test_an_install_that_creeps_on_unseen_gives_a_reason(cluster, store):
    copied_at = [0.0]

    def is_too_soon(path):
        is_copy = "map.zarr/labels/0." in path
        if is_copy and time.monotonic() > copied_at[-1] + 5:
            return copied_at.append(time.monotonic())
        return is_copy

    store.victims, store.mischief = is_too_soon, "throttle"
    job = detach(cluster, "mosaic:8x32000,seed=5", "-o", f"{store.s3.url}/map.zarr")
    reason = rig.until(lambda: store.struck.is_set() and cluster.status(job)["reason"], "a reason")
    assert "map.zarr is not published yet" in reason
    store.heal()
    assert ending(cluster, job)["state"] == "done"


def test_a_job_that_loses_its_quorum_while_publishing_says_why_it_waits(cluster, store, expected, tmp_path):
    store.strike(*LAST_PIECE)
    job = detach(cluster, MODEL, *store.outputs(".zarr"))
    assert store.struck.wait(rig.HANG_SECONDS)
    leader = cluster.leader()
    survivor = next(name for name in cluster.pids if name != leader)
    others = [name for name in cluster.pids if name != survivor]
    cluster.kill(*others)

    def waiting():
        return [status for status in cluster.ask("jobs", at=survivor) if status["job"] == job and status["reason"]]

    [status] = rig.until(waiting, "a reason")
    assert status["state"] == "publishing" and "leader" in status["reason"]
    command = jobs.command("watch", job, "--json", "--cluster", cluster.folder)
    with subprocess.Popen(["timeout", str(rig.HANG_SECONDS), *command], stdout=subprocess.PIPE, text=True) as watcher:
        try:
            events = (json.loads(line)["event"] for line in watcher.stdout)
            assert "paused" in events
            store.heal()
            cluster.start(*others)
            assert [event for event in events if event in ("resumed", "done")][-2:] == ["resumed", "done"]
        finally:
            watcher.terminate()
    assert_published(store.s3.download(tmp_path / "then"), expected, ".zarr")


@pytest.mark.parametrize(
    "out, moment",
    [(".zarr", ("/0.15", "/0/15")), (".zarr", LAST_PIECE), (".zarr", ("map.zarr/.zmetadata",)), (".vrt", ("/map.vrt",)), (".tif", ("/map.tif",))],
    ids=["zarr-piece", "zarr-chunk", "zarr-commit", "vrt-commit", "tif-commit"],
)
def test_a_publisher_that_wakes_after_a_later_job_leaves_its_map_alone(cluster, store, expected, tmp_path, out, moment):
    """Its request reaches the store only when its own job and two later ones have published."""
    store.strike(*moment, mischief=(late := threading.Event()))
    job = detach(cluster, EARLIER, *store.outputs(out))
    assert store.struck.wait(rig.HANG_SECONDS)
    cluster.freeze(*(victims := cluster.leader_and_publisher()))
    store.heal()
    assert ending(cluster, job)["state"] == "done"
    for _ in range(2):
        assert ending(cluster, detach(cluster, MODEL, *store.outputs(out)))["state"] == "done"
    published = store.content()
    store.proxy.release(late)
    cluster.thaw(*victims)
    rig.until(lambda: not cluster.publishers(), "the old publisher to stop")
    # Its drafts and the parts of its proof are removed side by side.
    is_late = lambda key: "/drafts/" in key or ("/extras/" in key and key not in published)
    without_drafts = lambda content: not any(map(is_late, content)) and content
    assert published.items() >= rig.until(lambda: without_drafts(store.content()), "its late parts to be removed").items()
    assert_has_the_values(store.s3.download(tmp_path / "later"), expected, out)


@pytest.mark.parametrize("ending_of_both", [".zarr", ".vrt", ".tif"])
def test_every_node_is_killed_while_it_writes_to_a_path(folders, tmp_path, ending_of_both):
    (out := tmp_path / "out").mkdir()
    (alone := tmp_path / "alone").mkdir()
    model = "mosaic:2500x4000,seed=7"
    cluster = folders().up("--nodes", 3, "--threads", 1, f"--allow-write={out}")
    job = detach(cluster, model, "-o", out / f"map{ending_of_both}", "--confidence", out / f"sure{ending_of_both}")
    rig.until(cluster.publishers, "the job to be done")
    rig.until(lambda: ending_of_both == ".tif" or [*out.glob("*.pieces/*/[0-9]*"), *out.glob(".seamline/*/drafts/*/parts/map/*/[0-9]*")], "a first piece")
    cluster.kill(*cluster.pids)
    assert not list(out.glob(f"*{ending_of_both}")), "it was over before the fault"
    cluster.up()
    assert ending(cluster, job)["state"] == "done"
    rasters.run("label", model, "-o", alone / "map.tif", "--confidence", alone / "sure.tif")
    assert_published(out, alone, ending_of_both)


@pytest.mark.parametrize("out", [".zarr", ".vrt"])
def test_a_store_that_fails_fails_the_job_and_keeps_the_earlier_map(cluster, store, expected, out):
    rasters.run("label", EARLIER, *store.outputs(out))
    before = store.content()
    store.strike(*LAST_DRAFTED, mischief="deny")
    job = detach(cluster, MODEL, *store.outputs(out))
    watched = jobs.run("watch", job, "--cluster", cluster.folder)
    status = cluster.status(job)
    assert watched.returncode == 1 and status["state"] == "failed" and not status["output"]["published"]
    assert all("InvalidAccessKeyId" in text and stores.KEY not in text for text in (watched.stderr, json.dumps(status)))
    assert store.content() == before
    assert (cluster.fetch(job) == values_of(expected / "map.tif")).all()


@pytest.mark.parametrize("victims, cancels", [(LAST_PIECE, True), (("sure.zarr/.zmetadata",), False)], ids=["map", "confidence"])
def test_a_job_whose_store_fails_after_its_commit_ends_only_when_its_map_is_in_place(cluster, store, expected, tmp_path, victims, cancels):
    rasters.run("label", EARLIER, *store.outputs(".zarr"))
    before = store.content()
    store.strike(*victims, mischief="deny")
    job = detach(cluster, MODEL, *store.outputs(".zarr"))
    releases = lambda: cluster.count_in_logs("this node gives its lease back")
    rig.until(lambda: releases() >= len(cluster.pids), "every node to fail")
    if cancels:
        cluster.ask("cancel", job)
        rig.until(lambda: releases() >= 2 * len(cluster.pids), "every node to fail again")
    status, after = cluster.status(job), store.content()
    assert status["state"] == "publishing" and not status["output"]["published"]
    assert "is committed" in status["reason"] and "InvalidAccessKeyId" in status["reason"] and stores.KEY not in json.dumps(status)
    assert all(after[key] == before[key] for key in before if key.startswith("map")) and set(before.values()) <= set(after.values())
    assert (cluster.fetch(job) == values_of(expected / "map.tif")).all()
    store.heal()
    assert ending(cluster, job)["state"] == "done"
    assert_published(store.s3.download(tmp_path / "then"), expected, ".zarr")


def test_a_cancel_removes_the_pieces_of_a_job_whose_log_was_deleted(cluster, store):
    store.strike(*LAST_DRAFTED)
    job = detach(cluster, MODEL, "-o", f"{store.s3.url}/map.zarr")
    assert store.struck.wait(rig.HANG_SECONDS)
    [earlier] = store.struck_keys
    for key in store.s3.keys():
        store.s3.client.delete_object(Bucket=store.s3.bucket, Key=key)
    cluster.kill(*cluster.leader_and_publisher())
    [later] = rig.until(lambda: store.struck_keys - {earlier}, "a piece under a new claim")
    draft = "/".join(later.split("/")[:4])
    rig.until(lambda: any(key.startswith(draft) for key in store.keys()), "its other pieces")
    cluster.ask("cancel", job)
    assert ending(cluster, job)["state"] == "cancelled"
    assert not [key for key in store.keys() if key.startswith((draft, "map.zarr"))]


def test_a_cancel_removes_the_pieces_even_if_the_leader_dies(cluster, store):
    store.strike(*LAST_DRAFTED)
    job = detach(cluster, MODEL, *store.outputs(".zarr"))
    rig.until(lambda: cluster.status(job)["output"]["progress"] > 0.01 and store.struck.is_set(), "some progress")
    assert store.keys()
    victims = cluster.leader_and_publisher()
    cluster.ask("cancel", job)
    cluster.kill(*victims)
    assert ending(cluster, job)["state"] == "cancelled" and store.keys() == []
    cluster.ask("forget", job)


@pytest.mark.parametrize("out, last", [(".tif", "/map.tif"), (".vrt", "/map.vrt"), (".zarr", "map.zarr/.zmetadata")])
def test_a_job_that_repeats_its_last_step_leaves_a_later_commands_map_alone(cluster, store, expected, tmp_path, out, last):
    """The publisher is frozen at its last request. The command finishes that install, and then replaces the map."""
    store.strike(last)
    job = detach(cluster, EARLIER, *store.outputs(out))
    assert store.struck.wait(rig.HANG_SECONDS)
    for name in cluster.pids:
        cluster.freeze(name)
    store.heal()
    jobs.succeed("label", MODEL, *store.outputs(out), env=store.s3.env())
    for name in cluster.pids:
        cluster.thaw(name)
    assert ending(cluster, job)["state"] == "done"
    assert_published(store.s3.download(tmp_path / "later"), expected, out)


def test_a_job_whose_map_is_put_in_place_slowly_but_steadily_reports_no_pause(folders, store, monkeypatch):
    """Its sixteen chunks take longer together than an output may stand still, and each a small part of that."""
    monkeypatch.setenv("SEAMLINE_STORE_TIMEOUT", str(rig.HANG_SECONDS))
    cluster = folders().up("--nodes", 3, "--threads", 1, f"--allow-write={store.s3.url}")
    turns = {}

    def one_at_a_time(method, path):
        chunk = path.partition("?")[0]
        if method == "PUT" and "/map.zarr/labels/0" in chunk and chunk not in turns:
            turns[chunk] = threading.Event()
            threading.Timer(1.6 * len(turns), turns[chunk].set).start()
            return turns[chunk]

    store.proxy.mischief = one_at_a_time
    events = [event["event"] for event in cluster.ask("watch", detach(cluster, MODEL, "-o", f"{store.s3.url}/map.zarr"))]
    assert len(turns) == 16 and events[-1] == "done" and "paused" not in events[events.index("publishing") :]


def test_a_publisher_whose_storage_was_silent_while_the_cluster_was_away_only_gives_its_lease_back(folders, store, monkeypatch):
    monkeypatch.delenv("SEAMLINE_STORE_TIMEOUT")
    cluster = folders().up("--nodes", 3, "--threads", 1, f"--allow-write={store.s3.url}")
    cluster.voters()
    store.strike("/map/.zgroup")
    job = detach(cluster, "mosaic:8x600", "-o", f"{store.s3.url}/map.zarr")
    assert store.struck.wait(rig.HANG_SECONDS)
    others = [name for name in cluster.pids if name not in cluster.publishers()]
    cluster.freeze(*others)
    rig.until(lambda: cluster.count_in_logs("publishing is put off"), "a report that nobody takes")
    store.heal()
    cluster.thaw(*others)
    assert ending(cluster, job)["state"] == "done" and cluster.count_in_logs("this node gives its lease back")
