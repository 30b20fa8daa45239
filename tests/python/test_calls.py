"""A call is a good guest of the interpreter: its lock, its signals, its threads and its types."""
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import typing
from pathlib import Path

import numpy as np
import pytest

import rasters
import rig
import seamline
import stores
from seamline import _options

SMALL = "mosaic:96x96,seed=4"


def test_other_threads_run_meanwhile():
    """With the lock held, this thread could not look at a job that is under way."""
    said, looks = [], 0
    thread = threading.Thread(target=seamline.label, args=["mosaic:2000x2000"], kwargs=dict(threads=1, progress=said.append))
    thread.start()
    while thread.is_alive():
        looks += bool(said) and said[-1]["event"] != "done"
    assert looks > 100 * len(said) > 0


def test_ctrl_c_ends_the_work_and_writes_nothing(endless, tmp_path):
    model, keywords = endless
    script = f"""
import os, signal, time, seamline
# A shell starts its background commands with Ctrl-C switched off, and children inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    seamline.label({str(model)!r}, "out.npy", threads=2, progress=lambda event: print("going", flush=True), **{keywords})
except KeyboardInterrupt:
    while len(os.listdir("/proc/self/task")) > 1:
        time.sleep(0.01)
    print(seamline.label({SMALL!r}).status)
"""
    alone = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    process = subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path, env=alone, stdout=subprocess.PIPE, text=True)
    try:
        assert process.stdout.readline() == "going\n"
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=rig.HANG_SECONDS)[0].endswith("converged\n")
    finally:
        process.kill()
    assert os.listdir(tmp_path) == [".seamline"] and os.listdir(tmp_path / ".seamline/out.npy") == ["log"]


def test_progress_shows_and_is_cleared(capsys, endless):
    model, keywords = endless
    with pytest.warns(seamline.NotConverged, match="round_limit in round 150"):
        seamline.label(model, threads=1, progress=True, **keywords | {"max_rounds": 150})
    shown = capsys.readouterr().err
    assert re.search(r"round \d+ .*gap \d", shown) and not shown.split("\r")[-2].strip()


def test_a_refusal_has_its_own_type():
    with pytest.raises(seamline.Refused, match="memory"):
        seamline.label("mosaic:4000x4000", memory="1MiB")


def test_an_output_is_the_programs_file(tmp_path):
    result = seamline.label(SMALL, tmp_path / "ours.npy")
    rig.succeed("label", SMALL, "-o", tmp_path / "theirs.npy")
    assert Path(result.output).read_bytes() == (tmp_path / "theirs.npy").read_bytes()


@pytest.mark.parametrize("goal", ["label", "marginals", "learn"])
def test_every_flag_has_a_typed_keyword(goal):
    shown = subprocess.check_output([sys.executable, "-m", "seamline", goal, "-h"], text=True)
    flags = set(re.findall(r"^ +(?:-\w, )?--([a-z-]+)", shown, re.MULTILINE))
    keywords = typing.get_type_hints(getattr(_options, f"{goal.title()}Options"))
    # Only an array has an axis to name.
    flags |= {"time"} if goal == "label" else set()
    assert {flag.replace("-", "_") for flag in flags - {"help", "json", "output", "detach", "dry-run"}} == set(keywords)


@pytest.mark.parametrize(
    ("keywords", "said"),
    [
        ({"tile": 0}, "tile= will not do"),
        ({"max_rounds": "many"}, "max_rounds= will not do"),
        ({"memory": "lots"}, "memory= will not do: write a size"),
        ({"tolerance": float("nan")}, "tolerance= must be a finite number"),
        ({"tolerance": -1}, "tolerance is -1"),
        ({"temperature": 2}, "no keyword temperature="),
        ({"name": "mine"}, "name= is for a job on a cluster; give cluster= too"),
        ({"sharpness": 2}, "give guide= too"),
        ({"window": (1, 2)}, "top, left, height, width"),
    ],
)
def test_a_keyword_is_held_to_the_rules_of_its_flag(keywords, said):
    with pytest.raises(seamline.BadInput, match=said):
        seamline.label(SMALL, **keywords)


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
def test_the_engines_warning_is_pythons(logits):
    first, second = (seamline.Scene(part, part.argmax(0)) for part in (logits[:, :40], logits[:, 40:80]))
    weights = seamline.learn([first], labels=6, max_rounds=1)
    with pytest.warns(UserWarning, match="weights"):
        seamline.learn([second], labels=6, max_rounds=1, weights=weights)


def test_the_engines_refusal_speaks_of_keywords(logits):
    probabilities = np.exp(logits) / np.exp(logits).sum(0)
    with pytest.raises(seamline.BadInput, match='scores="probabilities"'):
        seamline.label(probabilities, scores="logits")


def test_the_stub_of_the_native_module_is_true(tmp_path):
    said = subprocess.run([sys.executable, "-m", "mypy.stubtest", "seamline._native"], cwd=tmp_path, capture_output=True, text=True)
    assert said.returncode == 0, said.stdout


def test_the_types_hold_and_catch_a_mistake(tmp_path):
    script = "import seamline, seamline.ray\ngap: float | None = seamline.label('a.tif', scores='logits').gap\n"
    (tmp_path / "script.py").write_text(script + "seamline.label('a.tif', scores='guess')\n")
    said = subprocess.run([sys.executable, "-m", "mypy", "--strict", "script.py"], cwd=tmp_path, capture_output=True, text=True)
    assert re.findall(r"script.py:(\d+): error", said.stdout) == ["3"], said.stdout


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Started by the wheel's own program, and allowed only to write into one folder."""
    folder, program = tmp_path_factory.mktemp("wheel") / "cluster", [sys.executable, "-m", "seamline", "cluster"]
    (folder.parent / "out").mkdir()
    try:
        subprocess.run([*program, "up", folder, "--nodes=3", "--threads=1", "--memory=1GiB", f"--allow-write={folder.parent}/out"], check=True)
        yield seamline.Client(folder)
    finally:
        subprocess.run([*program, "down", folder], check=True)


def test_a_submitted_array_may_be_changed_at_once(cluster, logits):
    keywords, mine = dict(scores="logits", smoothing=1.0, tile=32), logits.copy()
    job = cluster.submit(mine, **keywords)
    mine[:] = 0
    expected, found = seamline.label(logits, **keywords), job.result()
    assert (found.labels == expected.labels).all() and (found.digest, found.rounds) == (expected.digest, expected.rounds)
    assert (cluster.job(job.name).fetch(window=(5, 7, 40, 9)).labels == expected.labels[5:45, 7:16]).all()
    beliefs = cluster.submit(logits, "marginals", **keywords).result()
    assert (beliefs.probabilities == seamline.marginals(logits, **keywords).probabilities).all()


def test_a_fetched_result_has_the_bound_that_its_status_rests_on(cluster):
    job = cluster.submit("mosaic:200x200,seed=6", tile=32, tolerance=1e-4)
    waited, fetched = job.result(), job.fetch()
    assert waited.rounds[-2]["digest"] == waited.digest, "the best labeling must come before the last round"
    assert fetched.converged and (fetched.bound, fetched.gap) == (waited.bound, waited.gap)


def test_a_job_is_watched_cancelled_fetched_and_forgotten(cluster, endless):
    job = cluster.submit(endless[0], **endless[1])
    assert next(event for event in job.watch(3) if event["event"] == "round")["round"] == 3
    assert job.cancel()["state"] == "cancelled" and job.fetch().labels.shape == (320, 320)
    with pytest.raises(seamline.Failed, match="cancelled"):
        job.result()
    job.forget()
    assert job.name not in [status["job"] for status in cluster.jobs()]


def test_an_interrupted_call_leaves_its_job_running_and_says_so(cluster, endless):
    said = []

    def interrupt(event):
        said.append(event)
        if event["event"] == "round":
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt, match="goes on") as caught:
        seamline.label(endless[0], cluster=cluster.address, name="interrupted", progress=interrupt, **endless[1])
    job = cluster.job("interrupted")
    assert job.name in str(caught.value) and [status["job"] for status in cluster.jobs(state="running")] == [job.name]
    assert job.cancel()["state"] == "cancelled"


def test_a_submitted_job_writes_its_own_output_in_the_cluster_of_the_environment(cluster, monkeypatch):
    output = cluster.address.parent / "out/labels.npy"
    monkeypatch.setenv("SEAMLINE_CLUSTER", str(cluster.address))
    job = seamline.Client().submit("mosaic:100x100", output=output)
    assert list(job.watch())[-1]["event"] == "done"
    assert (np.load(output) == seamline.label("mosaic:100x100").labels).all()


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr", "map.npy"])
@pytest.mark.parametrize("call", ["label", "fetch", "result"])
def test_a_call_that_had_to_wait_leaves_a_later_map_alone(call, name, cluster, logits, tmp_path, monkeypatch):
    """F94. The later call comes while a lazy array is computed, or while the cluster is being asked."""
    import dask.array

    out, later, once = tmp_path / name, [], threading.Lock()

    def files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file() and path.parent.name != "log"}

    def overtake(value):
        if once.acquire(blocking=False):
            seamline.label(SMALL, out)
            later.append(files())
        return value

    job, connect = cluster.submit(logits, scores="logits"), seamline.Client._cluster
    job.result()
    monkeypatch.setattr(seamline.Client, "_cluster", lambda client: overtake(connect(client)))
    lazy = dask.array.from_array(logits).map_blocks(overtake, meta=np.empty((0, 0, 0), "f4"))
    with pytest.raises(seamline.Failed):
        seamline.label(lazy, out, scores="logits") if call == "label" else getattr(job, call)(out)
    assert later == [files()]


def test_a_job_does_not_give_way_to_a_call_that_waits_for_it(cluster):
    """F94."""
    out = cluster.address.parent / "out/own.tif"
    assert cluster.submit(SMALL, output=out).result(out).digest == seamline.label(SMALL).digest


def test_a_forked_worker_reads_a_url_that_its_parent_has_read(logits, tmp_path):
    """N17."""
    rasters.write(tmp_path / "logits.tif", logits)
    with stores.web(tmp_path) as port:
        script = f"""if True:
            import multiprocessing, seamline
            def work():
                return seamline.label("http://127.0.0.1:{port}/logits.tif", scores="logits").digest
            expected = work()
            with multiprocessing.get_context("fork").Pool(1) as pool:
                assert pool.apply_async(work).get(60) == expected == work()
        """
        ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def test_a_forked_worker_is_not_given_the_saved_job_of_another_array(tmp_path):
    """N58."""
    script = """if True:
        import multiprocessing, sys
        import numpy as np, seamline
        def is_refused(seed):
            try:
                seamline.label(np.random.default_rng(seed).normal(size=(3, 40, 40)), scores="logits", threads=1, state=sys.argv[1])
            except seamline.BadInput:
                return True
        def in_a_worker(seed):
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return pool.apply(is_refused, [seed])
        assert not in_a_worker(1) and in_a_worker(2)
    """
    ended = subprocess.run([sys.executable, "-c", script, tmp_path / "state"], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def as_lazy(values):
    import dask.array

    return dask.array.from_array(values), {"scores": "logits"}


MODELS_OF_VALUES = {
    "array": lambda values: (values, {"scores": "logits", "guide": values, "legend": {"classes": [{"name": it} for it in "abc"]}}),
    "lazy": as_lazy,
    "grid": lambda values: (seamline.Grid(values, 1, 1), {}),
    "graph": lambda values: (seamline.Graph(values.reshape(-1, 3)).add_potts([[0, 1]], 1), {}),
}


@pytest.mark.parametrize("kind", MODELS_OF_VALUES)
def test_a_call_with_arrays_can_be_repeated_under_its_key_or_state(cluster, tmp_path, kind):
    """N56. One other value makes it another job."""
    values = np.random.default_rng(0).normal(size=(3, 120, 120))
    other = values.copy()
    other[1, 61, 7] += 1

    def submit(given):
        model, options = MODELS_OF_VALUES[kind](given)
        return cluster.submit(model, key=f"repeated-{kind}", **options).name

    def label(given):
        model, options = MODELS_OF_VALUES[kind](given)
        return seamline.label(model, state=tmp_path / "state", **options).digest

    for call in (submit, label):
        assert call(values) == call(values.copy())
        with pytest.raises(seamline.BadInput, match="another model|other settings"):
            call(other)


@pytest.mark.parametrize("kind", ["array", "lazy", "grid", "graph"])
def test_a_call_can_be_repeated_under_its_state_with_another_tmpdir(tmp_path, monkeypatch, kind):
    values = np.random.default_rng(0).normal(size=(3, 40, 40))

    def label(folder):
        folder.mkdir()
        monkeypatch.setenv("TMPDIR", str(folder))
        monkeypatch.setattr(tempfile, "tempdir", None)
        model, options = MODELS_OF_VALUES[kind](values)
        return seamline.label(model, state=tmp_path / "state", **options).digest

    assert label(tmp_path / "first") == label(tmp_path / "second")


def test_forked_workers_do_not_read_each_others_pixels(tmp_path):
    """N59. Wide compressed strips are decoded into scratch files, which the parent has open while it forks."""
    script = """if True:
        import multiprocessing, sys, threading
        import numpy as np, rasterio, seamline
        folder = sys.argv[1]
        files = [f"{folder}/{number}.tif" for number in range(4)]
        for number, name in enumerate(files):
            truth = np.kron(np.random.default_rng(number).integers(0, 3, (4, 40)), np.ones((50, 50), int))
            with rasterio.open(name, "w", "GTiff", 2000, 200, 3, dtype="float32", compress="deflate") as file:
                file.write((10 * (np.arange(3)[:, None, None] == truth)).astype("f4"))
        def label(name):
            return seamline.label(name, scores="logits", threads=1).digest
        expected = [label(name) for name in files]

        began, may_end = threading.Event(), threading.Event()
        def network(window):
            began.set()
            may_end.wait()
            return window
        beside = threading.Thread(target=seamline.predict, args=(network, files[0], f"{folder}/p.zarr"), kwargs={"workers": 1})
        beside.start()
        assert began.wait(300)
        try:
            with multiprocessing.get_context("fork").Pool(4) as pool:
                assert pool.map_async(label, 2 * files, 1).get(300) == 2 * expected
        finally:
            may_end.set()
            beside.join()
    """
    ended = subprocess.run([sys.executable, "-c", script, tmp_path], capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr


def test_a_key_may_look_like_an_id(cluster):
    """K66. The handle of a job that is gone never passes to another."""
    first = cluster.submit(SMALL)
    first.result()
    first.forget()
    second = cluster.submit(SMALL, key=first.name)
    assert cluster.job(first.name) == second != first
    for call in (first.status, first.cancel, cluster.job(first.name).cancel, cluster.job(first.name).forget):
        with pytest.raises(seamline.BadInput):
            call()


def test_a_fetched_result_is_saved_as_its_job_would_write_it(cluster, tmp_path):
    """F88."""
    job = cluster.submit(SMALL)
    job.result()
    job.fetch().save(tmp_path / "saved.tif")
    seamline.label(SMALL, tmp_path / "written.tif")
    assert (tmp_path / "saved.tif").read_bytes() == (tmp_path / "written.tif").read_bytes()


def test_another_users_job_is_ended_only_by_its_id(cluster, tmp_path):
    """K62."""
    (tmp_path / "token").write_text(rig.succeed("user", "add", "ada", "--cluster", cluster.address))
    hers = seamline.Client(cluster.address, token_file=tmp_path / "token").submit(SMALL, name="hers")
    hers.result()
    for end in (cluster.job("hers").cancel, cluster.job("hers").forget):
        with pytest.raises(seamline.BadInput, match="belongs to ada"):
            end()
    assert cluster.job("hers").status()["state"] == "done"
    cluster.job(hers.name[:8]).forget()
    assert hers.name not in [job["job"] for job in cluster.jobs()]
