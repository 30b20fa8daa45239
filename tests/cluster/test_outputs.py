"""A job's output replaces neither an input nor the result of a later job."""
import contextlib
import json
import os
import signal
import subprocess
import threading
import time
import uuid

import numpy as np
import pytest

pytest.importorskip("rasterio")
pytest.importorskip("xarray")

import jobs  # noqa: E402
import rasters  # noqa: E402
import rig  # noqa: E402
import stores  # noqa: E402
from rasters import LOGITS  # noqa: E402
from writers import BYTES, EARLIER, FIRST, LATER, OTHER, SCORES, holds, leftovers, legend, run, started, succeed, views  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FIRST, EARLIER, LATER)}


@pytest.mark.parametrize("how", ["fetch", "fetch onto the guide", "detach with upload"])
def test_a_cluster_never_overwrites_a_jobs_raster(how, folders, tmp_path):
    """F3."""
    (data := tmp_path / "data").mkdir()
    model, guide = rasters.write(data / "a.tif", SCORES), rasters.write(data / "guide.tif", BYTES[:3])
    victim = guide if "guide" in how else model
    before = victim.read_bytes()
    cluster = folders().up("--nodes", 3, "--threads", 1, f"--allow-write={data}")
    on = ("--cluster", cluster.folder)
    submitted = run("label", model, *LOGITS, "--guide", guide, "--detach", *on, *(("--upload", "-o", victim) if "upload" in how else ()))
    if submitted.returncode == 0:
        run("watch", submitted.stdout.strip(), *on)
    if "fetch" in how:
        run("fetch", jobs.output_of(submitted).strip(), *on, "-o", victim)
    assert victim.read_bytes() == before, "the input is gone"


@pytest.mark.parametrize("upload", [(), ("--upload",)], ids=["shared", "uploaded"])
def test_a_cluster_never_overwrites_a_jobs_arrays_or_its_legend(upload, up, tmp_path):
    """K4."""
    succeed("export", "mosaic:64x64", "-o", model := tmp_path / "model")
    cluster = up(3, "--allow-write", model)
    classes = legend(model / "legend.json", "class", 3)
    before, on = {path: path.read_bytes() for path in model.iterdir()}, ("--cluster", cluster.folder)
    for command, victim in [(("label", model, *upload), "scores.npy"), (("learn", "scenes:2x32x32,labels=3", *classes), "legend.json")]:
        rasters.refusal(*command, "--detach", *on, "-o", model / victim)
        job = succeed(*command, "--max-rounds", 2, "--detach", *on).strip()
        succeed("watch", job, *on)
        rasters.refusal("fetch", job, *on, "-o", model / victim)
    assert {path: path.read_bytes() for path in model.iterdir()} == before


def test_a_fetch_never_overwrites_a_chunk_of_its_graph(up, tmp_path):
    """F29."""
    succeed("export", "regions:400,seed=4,labels=6,features", "--tile", 100, "-o", graph := tmp_path / "graph")
    (tmp_path / "link.json").symlink_to(graph / "chunk-0.npz")
    on = ("--cluster", up(1).folder)
    before = {path: path.read_bytes() for path in graph.iterdir()}
    job = succeed("learn", graph, "--labels", 6, "--max-rounds", 2, "--detach", *on).strip()
    succeed("watch", job, *on)
    for victim in (graph / "chunk-0.npz", tmp_path / "link.json"):
        assert "part of the model" in rasters.refusal("fetch", job, *on, "-o", victim)
    assert {path: path.read_bytes() for path in graph.iterdir()} == before
    succeed("fetch", job, *on, "-o", graph / "weights.json")


def test_a_fetch_never_overwrites_what_a_chunk_of_its_graph_is_a_link_to(up, tmp_path):
    """F40."""
    succeed("export", "regions:400,seed=4,labels=6,features", "--tile", 100, "-o", graph := tmp_path / "graph")
    (graph / "chunk-1.npz").rename(victim := tmp_path / "cached")
    (graph / "chunk-1.npz").symlink_to(victim)
    on, before = ("--cluster", up(1).folder), victim.read_bytes()
    job = succeed("learn", graph, "--labels", 6, "--max-rounds", 2, "--detach", *on).strip()
    succeed("watch", job, *on)
    assert "part of the model" in rasters.refusal("fetch", job, *on, "-o", victim)
    assert victim.read_bytes() == before


def slow_command(tmp_path, *options):
    """A command that has many rounds to go after its first."""
    (folder := tmp_path / "slow").mkdir(exist_ok=True)
    model = folder if any(folder.iterdir()) else rig.write_frustrated(folder, 128, seed=1)
    return jobs.command("label", model, "--tile", 32, "--threads", 1, "--tolerance", 0, "--max-rounds", 60, "--patience", 60, "--json", *options)


@contextlib.contextmanager
def frozen_while_solving(command, **limit):
    with started(command, **limit, stdout=subprocess.PIPE) as process:
        assert next(line for line in process.stdout if json.loads(line)["event"] == "round")
        process.send_signal(signal.SIGSTOP)
        yield process


def wake(process):
    process.send_signal(signal.SIGCONT)
    process.communicate()
    return process.returncode


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_command_that_froze_while_it_solved_leaves_the_later_map_alone(out, labels, tmp_path):
    """F12."""
    out = tmp_path / out
    with frozen_while_solving(slow_command(tmp_path, "-o", out)) as earlier:
        assert not out.exists(), "the job was too short"
        succeed("label", LATER, "-o", out)
        assert wake(earlier) == 1
    assert holds(out, labels[LATER]) and not leftovers(tmp_path)


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_commands_that_end_in_the_order_in_which_they_began_both_publish(out, tmp_path):
    """F12."""
    out = tmp_path / out
    with frozen_while_solving(slow_command(tmp_path, "-o", out)) as earlier:
        with frozen_while_solving(slow_command(tmp_path, "--window", "0,0,96x128", "--overwrite", "-o", out)) as later:
            assert wake(earlier) == 0 and views(out)[0].shape == (128, 128)
            assert wake(later) == 0 and views(out)[0].shape == (96, 128)


@contextlib.contextmanager
def waiting_for_its_input(folder, scores, *options, **how):
    """A command whose input comes from a server, and what lets that answer."""
    is_asked, may_answer, name = threading.Event(), threading.Event(), f"{uuid.uuid4().hex}.tif"
    folder.mkdir(exist_ok=True)
    rasters.write(folder / name, scores)
    with stores.web(folder) as web, stores.serving(stores.Proxy(web, lambda *_: is_asked.set() or may_answer)) as port:
        command = jobs.command("label", f"http://127.0.0.1:{port}/{name}", *LOGITS, *options)
        env = os.environ | how.get("env", {}) | {"SEAMLINE_STORE_TIMEOUT": str(rig.HANG_SECONDS)}
        with started(command, rig.HANG_SECONDS, env=env, stdout=subprocess.DEVNULL) as process:
            assert is_asked.wait(rig.HANG_SECONDS)
            try:
                yield process, may_answer.set
            finally:
                may_answer.set()


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_command_that_waited_for_its_input_leaves_the_later_map_alone(name, labels, tmp_path):
    """F78."""
    out = tmp_path / name
    with waiting_for_its_input(tmp_path / "web", SCORES, "-o", out) as (earlier, answer):
        succeed("label", LATER, "-o", out)
        answer()
        assert earlier.wait() == 1
    assert holds(out, labels[LATER]) and not leftovers(tmp_path)


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_so_it_does_in_a_store(name, tmp_path):
    """F78."""
    later = (rasters.write(tmp_path / "later.tif", OTHER), *LOGITS)
    with stores.s3(uuid.uuid4().hex) as s3:
        with waiting_for_its_input(tmp_path / "web", SCORES, "-o", f"{s3.url}/{name}", env=s3.env()) as (earlier, answer):
            succeed("label", *later, "-o", f"{s3.url}/{name}", env=s3.env())
            answer()
            assert earlier.wait() == 1
        assert holds(s3.download(tmp_path) / name, jobs.label(*later).labels) and not [key for key in s3.keys() if "/drafts/" in key]


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_and_one_whose_marker_was_slow(name, tmp_path):
    """F78."""
    earlier, later = ((rasters.write(tmp_path / file, scores), *LOGITS) for file, scores in (("a.tif", SCORES), ("b.tif", OTHER)))
    is_held, may_go = threading.Event(), threading.Event()
    hold_writes = lambda method, _: (is_held.set() or may_go) if method == "PUT" else None
    with stores.s3(uuid.uuid4().hex) as s3, stores.serving(stores.Proxy(s3.port, hold_writes)) as port:
        out, env = f"{s3.url}/{name}", os.environ | s3.env(port) | {"SEAMLINE_STORE_TIMEOUT": str(rig.HANG_SECONDS)}
        with started(jobs.command("label", *earlier, "-o", out), rig.HANG_SECONDS, env=env, stdout=subprocess.DEVNULL) as process:
            try:
                assert is_held.wait(rig.HANG_SECONDS)
                time.sleep(1)
                succeed("label", *later, "-o", out, env=s3.env())
            finally:
                may_go.set()
            assert process.wait() == 1
        assert holds(s3.download(tmp_path / "bucket") / name, jobs.label(*later).labels)


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_of_two_commands_that_both_wait_for_their_input_the_first_to_commit_wins(name, tmp_path):
    """F78. One that is stopped while it waits leaves nothing. Neither of the others has seen a claim."""
    (folder := tmp_path / "maps").mkdir()
    out, web = folder / name, tmp_path / "web"
    with waiting_for_its_input(web, SCORES, "-o", out) as (stopped, _):
        stopped.terminate()
        assert stopped.wait() == -signal.SIGTERM and not list(folder.iterdir())
    with waiting_for_its_input(web, SCORES[:, :9], "-o", out) as (earlier, answer_earlier):
        with waiting_for_its_input(web, SCORES[:, :11], "-o", out) as (later, answer_later):
            answer_earlier()
            assert earlier.wait() == 0 and len(views(out)[0]) == 9
            answer_later()
            assert later.wait() == 1 and len(views(out)[0]) == 9


def test_a_certificate_in_a_folder_that_was_made_late_replaces_no_later_one(tmp_path):
    """F105."""
    proof = tmp_path / "late/proof.npz"
    with waiting_for_its_input(tmp_path / "web", SCORES, "-o", tmp_path / "earlier.npy", "--certificate", proof) as (earlier, answer):
        proof.parent.mkdir()
        succeed("label", LATER, "-o", tmp_path / "later.npy", "--certificate", proof)
        later = proof.read_bytes()
        answer()
        assert earlier.wait() == 2
    assert proof.read_bytes() == later


def test_an_earlier_job_that_publishes_keeps_no_waiting_submission_out(faults, up, tmp_path):
    """F96."""
    (folder := tmp_path / "maps").mkdir()
    cluster, out = up(1, f"--allow-write={folder}"), folder / "map.tif"
    options = ("--cluster", cluster.folder, "--upload", "--detach", "--key", "last", "-o", out)
    faults.add("hang", "/drafts")
    earlier = cluster.ask("label", FIRST, "--detach", "-o", out)[0]["job"]
    with waiting_for_its_input(tmp_path / "web", SCORES[:, :7], *options) as (last, answer):
        assert not out.exists()
        faults.mend()
        cluster.ask("watch", earlier)
        answer()
        assert last.wait() == 0
    cluster.ask("watch", "last")
    assert len(views(out)[0]) == 7


@pytest.mark.parametrize(
    ("name", "has_had_a_job"),
    [*((f"map.{ending}", False) for ending in ("tif", "vrt", "zarr", "npy")), ("map.tif", True)],
)
def test_a_submission_that_waited_for_its_input_leaves_the_later_map_alone(name, has_had_a_job, up, labels, tmp_path):
    """F96."""
    (folder := tmp_path / "maps").mkdir()
    cluster, out = up(1, f"--allow-write={folder}"), folder / name
    if has_had_a_job:
        cluster.ask("watch", cluster.ask("label", FIRST, "--detach", "-o", out)[0]["job"])
    options = ("--cluster", cluster.folder, "--upload", "--detach", "--key", "early", "-o", out)
    with waiting_for_its_input(tmp_path / "web", SCORES, *options) as (earlier, answer):
        succeed("label", LATER, "-o", out)
        answer()
        earlier.wait()
    run("watch", "early", "--cluster", cluster.folder)
    assert holds(out, labels[LATER])


def test_a_submission_that_waited_for_its_input_leaves_the_later_map_in_a_store_alone(up, labels, monkeypatch, tmp_path):
    with stores.s3(uuid.uuid4().hex) as s3:
        for variable, value in s3.env().items():
            monkeypatch.setenv(variable, value)
        cluster, url = up(1, f"--allow-write={s3.url}"), f"{s3.url}/map.tif"
        with waiting_for_its_input(tmp_path / "web", SCORES, "--cluster", cluster.folder, "--upload", "--detach", "-o", url) as (earlier, answer):
            cluster.ask("watch", cluster.ask("label", LATER, "--detach", "-o", url)[0]["job"])
            answer()
            assert earlier.wait() == 1 and len(cluster.jobs()) == 1
        assert holds(s3.download(tmp_path / "after") / "map.tif", labels[LATER])


@pytest.mark.parametrize("is_first_map", [True, False])
def test_a_submission_that_waited_for_its_cluster_leaves_the_later_map_alone(is_first_map, up, labels, tmp_path):
    (folder := tmp_path / "maps").mkdir()
    cluster, out = up(1, f"--allow-write={folder}"), folder / "map.tif"
    if not is_first_map:
        succeed("label", FIRST, "-o", out)
    with contextlib.ExitStack() as stack:
        with cluster.held():
            earlier = stack.enter_context(started(jobs.command("label", EARLIER, "--detach", "--cluster", cluster.folder, "-o", out), rig.HANG_SECONDS))
            rig.until(lambda: has_a_connection(earlier), "its first request")
            earlier.send_signal(signal.SIGSTOP)
        succeed("label", LATER, "-o", out)
        wake(earlier)
    assert earlier.returncode == 1 and cluster.jobs() == [] and holds(out, labels[LATER])


def has_a_connection(process):
    """Or else it has given up."""
    with contextlib.suppress(OSError), open(f"/proc/{process.pid}/net/tcp") as table:
        connections = {f"socket:[{line.split()[9]}]" for line in table}
        if any(os.readlink(fd.path) in connections for fd in os.scandir(f"/proc/{process.pid}/fd")):
            return True
    return process.poll() is not None


@pytest.mark.parametrize("name", ["map.tif", "map.npy"])
def test_a_fetch_that_waited_for_its_cluster_leaves_the_later_map_alone(name, up, labels, tmp_path):
    """F78."""
    cluster, out = up(1), tmp_path / name
    job = cluster.ask("label", EARLIER, "--detach")[0]["job"]
    cluster.ask("watch", job)
    with contextlib.ExitStack() as stack:
        with cluster.held():
            fetch = stack.enter_context(started(jobs.command("fetch", job, "--cluster", cluster.folder, "-o", out), rig.HANG_SECONDS))
            rig.until(lambda: has_a_connection(fetch), "its first request")
            fetch.send_signal(signal.SIGSTOP)
        succeed("label", LATER, "-o", out)
        wake(fetch)
    assert fetch.returncode == 1 and holds(out, labels[LATER])


def test_a_command_that_is_overtaken_by_its_own_answer_succeeds(tmp_path):
    """F12. So it is with two clients of one job."""
    command = slow_command(tmp_path, "-o", tmp_path / "map.npy")
    with frozen_while_solving(command) as earlier:
        subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)
        assert wake(earlier) == 0


def test_a_command_with_the_latest_answer_lets_no_older_one_back_in(tmp_path):
    """F28. The first and the last of three commands have the same answer, and they end in the order 3, 1, 2."""
    command = slow_command(tmp_path, "-o", out := tmp_path / "map.npy")
    with frozen_while_solving(command) as first, frozen_while_solving([*command, "--window", "0,0,96x128"]) as second:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        assert (wake(first), wake(second), np.load(out).shape) == (0, 1, (128, 128))


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_a_command_that_is_stopped_while_it_solves_leaves_nothing_but_its_claim(out, endless, tmp_path):
    """F12. It has announced itself to other writers by then."""
    with started(jobs.command("label", *endless, "--threads", 1, "--json", "-o", tmp_path / out), stdout=subprocess.PIPE) as process:
        assert next(line for line in process.stdout if json.loads(line)["event"] == "round")
        process.terminate()
        assert process.wait() == -signal.SIGTERM
    assert sorted(os.listdir(tmp_path)) == [".seamline", "endless"] and os.listdir(tmp_path / ".seamline" / out) == ["log"]


def test_a_slow_job_does_not_replace_the_map_of_a_later_one(labels, up, tmp_path):
    """F25. The later job names OUT through a link, and has been forgotten by the time that the earlier ends."""
    (slow := tmp_path / "slow").mkdir(), (maps := tmp_path / "maps").mkdir(), (tmp_path / "alias").symlink_to(maps)
    cluster = up(3, f"--allow-write={maps}")
    submit = lambda *arguments: cluster.ask("label", *arguments, "--detach")[0]["job"]
    options = ("--tile", 32, "--tolerance", 0, "--max-rounds", 400, "--patience", 400)
    earlier = submit(rig.write_frustrated(slow, 256, seed=1), *options, "-o", maps / "map.tif")
    later = submit(LATER, "-o", tmp_path / "alias/map.tif")
    succeed("watch", later, "--cluster", cluster.folder)
    cluster.ask("forget", later)
    assert cluster.status(earlier)["state"] == "running", "the earlier job was too short"
    watched = jobs.run("watch", earlier, "--cluster", cluster.folder)
    assert watched.returncode == 1 and later in watched.stderr and cluster.status(earlier)["state"] == "failed"
    assert holds(maps / "map.tif", labels[LATER])
    assert cluster.fetch(earlier).shape == (256, 256)


def submit_and_freeze(cluster, tmp_path, out):
    """A job that owns its output and is far from its end, on nodes that stand still. Gives what submits it again."""
    (folder := tmp_path / "detached").mkdir()
    model, options = rig.write_frustrated(folder, 256, seed=1), ("--tile", 32, "--tolerance", 0, "--max-rounds", 200, "--patience", 200)
    submit = lambda: cluster.ask("label", model, *options, "-o", out, "--key", "slow", "--detach")[0]["job"]
    submit()
    for name in cluster.pids:
        cluster.freeze(name)
    return submit


def thaw(cluster):
    for name in cluster.pids:
        cluster.thaw(name)


@pytest.mark.parametrize("out, is_first_map", [("map.tif", True), ("map.vrt", False), ("map.zarr", False), ("map.npy", False)])
def test_a_slow_job_does_not_replace_the_map_of_a_later_command(out, is_first_map, labels, up, tmp_path):
    """F26. To repeat the submission does not make it a later job."""
    (maps := tmp_path / "maps").mkdir()
    if not is_first_map:
        succeed("label", FIRST, "-o", maps / out)
    cluster = up(1, f"--allow-write={maps}")
    submit_again = submit_and_freeze(cluster, tmp_path, maps / out)
    succeed("label", LATER, "-o", maps / out)
    thaw(cluster)
    watched = jobs.run("watch", job := submit_again(), "--cluster", cluster.folder)
    assert holds(maps / out, labels[LATER]) and not list(maps.glob(".seamline-*"))
    assert watched.returncode == 1 and "since the job was submitted" in watched.stderr
    assert cluster.fetch(job).shape == (256, 256)
    # A job that is submitted now is the later one.
    succeed("watch", cluster.ask("label", EARLIER, "-o", maps / out, "--detach")[0]["job"], "--cluster", cluster.folder)
    assert holds(maps / out, labels[EARLIER])


def test_a_slow_job_does_not_replace_a_later_commands_map_that_has_the_old_bytes(labels, up, monkeypatch, tmp_path):
    """F41. In S3 it has the old ETag too."""
    with stores.s3(uuid.uuid4().hex) as s3:
        for variable, value in s3.env().items():
            monkeypatch.setenv(variable, value)
        succeed("label", LATER, "-o", url := f"{s3.url}/map.tif")
        cluster = up(1, f"--allow-write={s3.url}")
        submit_again = submit_and_freeze(cluster, tmp_path, url)
        # A store's clock has whole seconds.
        time.sleep(1.1)
        succeed("label", LATER, "-o", url)
        thaw(cluster)
        assert jobs.run("watch", submit_again(), "--cluster", cluster.folder).returncode == 1
        assert holds(s3.download(tmp_path / "after") / "map.tif", labels[LATER])


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_slow_job_does_not_stop_a_later_command(out, up, tmp_path):
    """F30."""
    (maps := tmp_path / "maps").mkdir()
    cluster = up(1, f"--allow-write={maps}")
    submit_again = submit_and_freeze(cluster, tmp_path, maps / out)
    with frozen_while_solving(slow_command(tmp_path, "-o", maps / out), seconds=300) as later:
        thaw(cluster)
        jobs.run("watch", job := submit_again(), "--cluster", cluster.folder)
        assert wake(later) == 0
    assert views(maps / out)[0].shape == (128, 128) and cluster.fetch(job).shape == (256, 256)
    assert not leftovers(maps)


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
def test_a_command_does_not_replace_the_map_of_a_later_job(out, labels, up, tmp_path):
    """F30."""
    (maps := tmp_path / "maps").mkdir()
    cluster = up(1, f"--allow-write={maps}")
    with frozen_while_solving(slow_command(tmp_path, "-o", maps / out)) as earlier:
        succeed("watch", cluster.ask("label", LATER, "-o", maps / out, "--detach")[0]["job"], "--cluster", cluster.folder)
        assert wake(earlier) == 1
    assert holds(maps / out, labels[LATER])
