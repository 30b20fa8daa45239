"""Has a release store one of everything, and packs that into tests/corpus/RELEASE.

    PYTHON tools/make_corpus.py PROGRAM [PART ...]

PROGRAM is that release's `seamline`, and PYTHON imports its package and `onnx`. All inputs are made up here.
The variable RELEASE names the folder, if two builds have one version. For 0.6.0, EARLIER is the program of 0.5.0.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import rasterio

import corpus
import stores
from bucket import Answer, Bucket, Request, error

PROGRAM = sys.argv[1]
VERSION = subprocess.check_output([PROGRAM, "--version"], text=True).split()[1]
RELEASE = os.environ.get("RELEASE", VERSION)
# Stored data names the paths of its inputs, so it is made in a folder that tells nothing of this machine.
ROOT = Path("/var/corpus") / RELEASE

RASTER = "inputs/features.tif --scores logits --legend inputs/legend.json --tile 64"
SCENE = "inputs/scenes/a/features.tif"
ENDLESS = "--tile 16 --tolerance 0 --max-rounds 100000 --patience 100000"
NODES = "--threads 1 --memory 1GiB --disk 4GiB"
ETCD = "http://127.83.0.1:2379"


def attempt(line: str, program: str = PROGRAM) -> subprocess.CompletedProcess[str]:
    return subprocess.run([program, *line.split()], capture_output=True, text=True, timeout=300, check=False)


def run(line: str, program: str = PROGRAM) -> str:
    process = attempt(line, program)
    if process.returncode:
        raise RuntimeError(f"seamline {line}: {process.stderr}")
    return process.stdout


def events(line: str) -> list[Any]:
    return [it for it in map(json.loads, run(f"{line} --json").splitlines()) if it.get("event") != "progress"]


def until(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + 180
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.1)
    return value


def pack(part: str, expected: Any) -> None:
    Path(f"{part}.json").write_text(json.dumps(expected, indent=1))
    # etcd's logs are mostly zeros.
    for log in [*Path(part).rglob("*.wal"), *Path(part).rglob("wal/*.tmp")]:
        subprocess.run(["fallocate", "--dig-holes", log], check=True)
    archive = corpus.FOLDER / RELEASE / f"{part}.tar.xz"
    archive.parent.mkdir(exist_ok=True)
    options = ["--sparse", "--xattrs", "--numeric-owner", "--sort=name", "--exclude=logs", "--exclude=pids"]
    subprocess.run(["tar", "--create", "--xz", *options, "--file", archive, part, f"{part}.json"], check=True)


def write_scene(folder: Path, side: int, seed: int) -> None:
    random = np.random.default_rng(seed)
    truth = random.integers(3, size=(side // 16,) * 2).repeat(16, 0).repeat(16, 1)
    logits = 2 * (truth == np.arange(3)[:, None, None]) + np.round(4 * random.normal(size=(3, side, side))) / 4
    where = {"crs": "EPSG:32633", "transform": rasterio.Affine(0.5, 0, 500000, 0, -0.5, 4100000)}
    folder.mkdir(parents=True, exist_ok=True)
    for name, bands in [("features", logits.astype(np.float32)), ("annotations", truth.astype(np.uint8)[None])]:
        with rasterio.open(
            folder / f"{name}.tif", "w", "GTiff", side, side, len(bands), dtype=bands.dtype, **where
        ) as file:
            file.write(bands)


def write_frustrated(folder: Path, side: int, seed: int) -> None:
    """A grid whose gap never closes."""
    draw = np.random.default_rng(seed).integers
    arrays = {
        "scores": draw(0, 100, (side, side, 4)),
        "right": draw(0, 4, (side, side - 1)),
        "down": draw(0, 4, (side - 1, side)),
        "penalty": draw(0, 60, (4, 4)) + 60 * np.eye(4),
    }
    folder.mkdir()
    for name, values in arrays.items():
        np.save(folder / f"{name}.npy", values.astype(np.int16))


def inputs() -> Any:
    write_scene(Path("inputs"), 160, 0)
    write_scene(Path("inputs/scenes/a"), 48, 1)
    write_scene(Path("inputs/scenes/b"), 48, 2)
    write_frustrated(Path("inputs/frustrated"), 32, 1)
    colors = {"water": "#2166ac", "oak": "#1b7837", "grass": "#a6dba0"}
    classes = [{"name": name, "color": color} for name, color in colors.items()]
    Path("inputs/legend.json").write_text(json.dumps({"classes": classes}))
    Path("inputs/chain.uai").write_text("MARKOV\n3\n2 2 3\n3\n1 0\n2 0 1\n2 1 2\n2 .3 .7\n4 2 1 1 2\n6 1 2 3 4 2 0\n")
    return {}


def written(line: str, output: str) -> Any:
    found = {"report": events(f"{line} -o {output}")[-1], "digest": corpus.digest_of_file(Path(output))}
    return found | ({"weights": json.loads(Path(output).read_text())} if output.endswith("fetched.json") else {})


def weights() -> Any:
    learn = "learn inputs/scenes --legend inputs/legend.json"
    lines = {
        "grid.json": learn,
        "penalty.json": f"{learn} --learn-penalty --objective likelihood --max-rounds 30",
        "graph.json": "learn regions:300,seed=1,labels=6 --labels 6 --max-rounds 20",
    }
    for name, model in [("grid", SCENE), ("penalty", SCENE), ("graph", "regions:300,seed=2,labels=6")]:
        for goal in ("label", "marginals"):
            lines[f"{name}-{goal}.npy"] = f"{goal} {model} --weights weights/{name}.json"
    return {name: {"command": line} | written(line, f"weights/{name}") for name, line in lines.items()}


def maps() -> Any:
    expected = {}
    for goal, model in [("label", RASTER), ("marginals", f"{SCENE} --scores logits")]:
        for ending in ("tif", "vrt", "zarr", "npy"):
            name, confidence = f"{goal}.{ending}", f"{goal}-confidence.{ending}"
            extra = "" if ending == "npy" else f"--confidence maps/{confidence}"
            expected[name] = {"command": f"{goal} {model}"} | written(f"{goal} {model} {extra}", f"maps/{name}")
            if extra:
                expected[confidence] = {"digest": corpus.digest_of_file(Path("maps", confidence))}
            if goal == "label":
                expected[name]["evaluation"] = events(f"evaluate maps/{name} inputs/annotations.tif")[0]
    return expected | {"label.png": {"command": f"label {RASTER}"} | written(f"label {RASTER}", "maps/label.png")}


def versions() -> Any:
    """Maps that were written three times, with their logs. The `.tif` first replaced a file of somebody's."""
    shutil.copy("inputs/annotations.tif", "versions/map.tif")
    expected = {}
    for name in [f"versions/map.{ending}" for ending in ("tif", "vrt", "zarr", "npy")]:
        runs = [written(f"label {RASTER} --smoothing {smoothing} --overwrite", name) for smoothing in (0, 0.25, 1)]
        expected[name] = {"runs": runs, "listed": events(f"versions {name}")}
    return expected | {"command": f"label {RASTER}"}


def write_pins(folder: str, like: str) -> None:
    """Writes `first.tif` with one correction, and `both.tif` with another one far from it."""
    with rasterio.open(like) as truth:
        wrong, profile = (truth.read() + 1) % 3, truth.profile | {"nodata": 255, "compress": "deflate"}
    pins = np.full_like(wrong, 255)
    for name, square in [("first", np.s_[:, 20:28, 20:28]), ("both", np.s_[:, 132:140, 132:140])]:
        pins[square] = wrong[square]
        with rasterio.open(f"{folder}/{name}.tif", "w", **profile) as file:
            file.write(pins)


def updates() -> Any:
    """Maps of two versions, with their logs and proofs. The second has the first of two corrections."""
    write_pins("updates", "inputs/annotations.tif")
    lines = [f"label {RASTER}", f"label {RASTER} --update --pins updates/first.tif"]
    names = [f"updates/map.{ending}" for ending in ("tif", "vrt", "zarr", "npy")]
    return {"command": lines[0]} | {name: [written(line, name) for line in lines] for name in names}


def holes() -> Any:
    """A map with a proof, of which some pixels have no data."""
    with rasterio.open("inputs/features.tif") as source:
        values, profile = source.read().astype(np.float32), source.profile | {"dtype": "float32"}
    values[:, 10:80, 30:90] = np.nan
    with rasterio.open("holes/scores.tif", "w", **profile) as file:
        file.write(values)
    line = "label holes/scores.tif --scores logits --tile 64"
    return {"command": line, "holes/map.tif": written(line, "holes/map.tif")}


def patches() -> Any:
    """Maps whose small patches were merged: one with classes that may not touch, and one with classes that are ruled out."""
    logits = np.random.default_rng(0).normal(0, 3, (4, 24, 32)).round().astype(np.float32).repeat(3, 1).repeat(3, 2)
    with rasterio.open("patches/apart-scores.tif", "w", "GTiff", 96, 72, 4, dtype="float32") as file:
        file.write(logits)
    with rasterio.open("patches/masked-scores.tif", "w", "GTiff", 96, 72, 4, dtype="float32") as file:
        file.write(np.where(logits < logits.max(0) - 3, np.float32(-1e4), logits))
    classes = [{"name": "a", "never_beside": ["b"]}, {"name": "b"}, {"name": "c"}, {"name": "d"}]
    Path("patches/legend.json").write_text(json.dumps({"classes": classes}))
    lines = {
        name: f"label patches/{name}-scores.tif --scores logits --tile 32 --min-area 20 {flags}"
        for name, flags in {"apart": "--legend patches/legend.json", "masked": ""}.items()
    }
    for name, line in lines.items():
        written(line, f"patches/{name}.tif")
    return lines


def predict() -> Any:
    import onnx.parser

    import seamline

    assert seamline.__version__ == VERSION
    text = """<ir_version: 8, opset_import: ["": 13]>
        network (float[1, 3, H, W] x) => (float[1, 3, H, W] y) <float c = {64.0}> { y = Div(x, c) }"""
    onnx.save(onnx.parser.parse_model(text), "predict/network.onnx")
    image = np.random.default_rng(0).integers(0, 256, (3, 20, 24), np.uint8).repeat(4, 1).repeat(4, 2)
    np.save("predict/image.npy", image)

    def interrupt(event: Any) -> None:
        if event["done"] > 0.3:
            raise KeyboardInterrupt

    expected = {}
    for kind, network in [("function", corpus.network), ("onnx", "predict/network.onnx")]:
        finished, partial = f"predict/{kind}-finished.zarr", f"predict/{kind}-partial.zarr"
        seamline.predict(network, image, finished, corpus.WINDOW, corpus.HALO)
        with contextlib.suppress(KeyboardInterrupt):
            seamline.predict(network, image, partial, corpus.WINDOW, corpus.HALO, workers=1, progress=interrupt)
        expected[kind] = {"digest": corpus.digest_of_file(Path(finished))}
    return expected


def state() -> Any:
    lines = {
        "label": "label mosaic:96x96,seed=1 --tile 32",
        "marginals": "marginals regions:60,seed=1,labels=6",
        "raster": f"label {RASTER}",
    }
    expected = {
        name: {"command": it} | written(f"{it} --state state/{name}", "state.npy") for name, it in lines.items()
    }
    line = f"label inputs/frustrated {ENDLESS}"
    words = f"{line} --state state/unfinished --json -o state.npy".split()
    with subprocess.Popen([PROGRAM, *words], stdout=subprocess.PIPE) as process:
        rounds = []
        for event in map(json.loads, process.stdout or ()):
            rounds += [event] * (event["event"] == "round")
            if len(rounds) == 5:
                process.kill()
    assert process.returncode == -signal.SIGKILL
    # A few more rounds may have been saved than were shown.
    shorter = {n: line.replace("--max-rounds 100000", f"--max-rounds {n}") for n in range(1, len(rounds) + 20)}
    by_round = {n: written(it, "state.npy") for n, it in shorter.items()}
    return expected | {"unfinished": {"command": line, "shown": len(rounds), "by_round": by_round}}


class Cluster:
    def __init__(self, part: str) -> None:
        self.part, self.folder = part, f"{part}/cluster"

    @contextlib.contextmanager
    def up(self, options: str) -> Iterator[None]:
        try:
            run(f"cluster up {self.folder} {NODES} {options}")
            yield
        finally:
            run(f"cluster down {self.folder}")

    def line(self, line: str, user: str | None = None) -> str:
        return f"{line} --cluster {self.folder}" + (f" --token-file {self.part}/{user}.token" if user else "")

    def add_user(self, name: str, options: str = "") -> None:
        Path(self.part, f"{name}.token").write_text(run(self.line(f"user add {name} {options}")))

    def submit(self, name: str, line: str, user: str | None = None, key: str | None = None) -> Any:
        return events(self.line(f"{line} --name {name} --key {key or 'key-' + name} --detach", user))[0]["job"]

    def finish(self, name: str, line: str, user: str | None = None, key: str | None = None) -> None:
        job = self.submit(name, line, user, key)
        run(self.line(f"watch {job}"))
        self.await_archiving(job)

    def forget(self, name: str) -> None:
        run(self.line(f"watch {self.submit(name, 'label mosaic:8x8')}"))
        run(self.line(f"forget {name}"))

    def await_archiving(self, job: str) -> None:
        until(lambda: any(f"job {job} is archived" in log.read_text() for log in Path(self.folder).glob("logs/*")))

    def status(self, job: str) -> Any:
        return json.loads(until(lambda: attempt(self.line(f"status {job} --json")).stdout))

    def await_round(self, job: str, number: int) -> None:
        until(lambda: self.status(job)["saved_round"] >= number)

    def recover_with(self, *names: str) -> None:
        run(f"cluster down {self.folder}")
        for name in names:
            run(f"cluster start {self.folder} {name}")
        run(f"cluster recover {self.folder}")

    def result(self, job: str, goal: str) -> Any:
        output = f"{self.part}-fetched.{'json' if goal == 'learn' else 'npy'}"
        Path(output).unlink(missing_ok=True)
        return written(self.line(f"fetch {job}"), output)

    def contents(self, without_result: tuple[str, ...] = ()) -> Any:
        """All that clients can learn from it."""
        jobs = {}
        for listed in events(self.line("jobs")):
            job = jobs[listed["name"]] = {"status": self.status(listed["job"])}
            if listed["name"] not in without_result:
                job |= self.result(listed["job"], listed["goal"])
            if listed["state"] == "done":
                job["events"] = events(self.line(f"watch {listed['job']}"))
        return {"users": events(self.line("user list")), "jobs": jobs}


def cluster() -> Any:
    it = Cluster("cluster")
    Path("cluster/maps").mkdir()
    with it.up(f"--nodes 3 --allow-read {ROOT}/inputs --allow-write {ROOT}/cluster/maps"):
        it.add_user("user", "--priority high")
        it.add_user("viewer", "--role viewer")
        it.add_user("revoked")
        it.finish("of-revoked", "label mosaic:16x16,seed=3", "revoked")
        run(it.line("user revoke revoked"))
        lines = {
            "mosaic": "label mosaic:200x300,seed=1 --tile 64 --shards 3",
            "window": f"label {RASTER} --window 16,32,64x80 --guide inputs/features.tif --forget-after 36500d",
            "pins": f"label {RASTER} --pins inputs/annotations.tif",
            "folder": "label inputs/frustrated --tile 16 --max-rounds 9",
            "weighted": f"label {SCENE} --weights weights/grid.json",
            "marginals": f"marginals {SCENE} --scores logits --tile 32",
            "learn": "learn inputs/scenes --legend inputs/legend.json --max-rounds 12",
            "graph": "label regions:300,seed=1,labels=6 --tile 100",
            "graph-weighted": "label regions:300,seed=2,labels=6 --weights weights/graph.json",
            "graph-marginals": "marginals inputs/chain.uai",
            "graph-learn": "learn regions:300,seed=1,labels=6 --labels 6 --max-rounds 8",
            "uploaded-raster": f"label {SCENE} --scores logits --legend inputs/legend.json --upload",
            "uploaded-folder": "label inputs/frustrated --max-rounds 3 --upload",
            "uploaded-graph": "label inputs/chain.uai --upload",
            "uploaded-scenes": "learn inputs/scenes --labels 3 --max-rounds 6 --upload",
        }
        for end in ("tif", "vrt", "zarr"):
            lines[f"detached-{end}"] = f"label {RASTER} -o cluster/maps/map.{end} --confidence cluster/maps/sure.{end}"
        for name, line in lines.items():
            it.finish(name, line, "user")
        # So many that their tombstones are packed into a page.
        for number in range(40):
            it.forget(f"forgotten-{number}")

        damaged = Path("cluster/maps/damaged.tif")
        with rasterio.open("inputs/features.tif") as source:
            with rasterio.open(damaged, "w", **(source.profile | {"compress": "deflate"})) as file:
                file.write(source.read())
        content = damaged.read_bytes()
        damaged.write_bytes(content[:20000] + bytes(2000) + content[22000:])
        it.submit("failed", f"label {damaged} --scores logits" + " --trust-input" * (RELEASE not in corpus.CONVERTED))
        until(lambda: it.status("failed")["state"] == "failed")
        damaged.unlink()

        job = it.submit("cancelled", f"label inputs/frustrated {ENDLESS}", "user")
        it.await_round(job, 3)
        run(it.line("cancel cancelled", "user"))
        it.await_archiving(job)
        # Learning stalls after some hundred rounds whatever its limit, so its rounds are slow and it comes last.
        unfinished = {
            "unfinished": f"label inputs/frustrated {ENDLESS} --upload --shards 2 -o cluster/maps/never.npy",
            "unfinished-learn": "learn scenes:1x128x128,seed=1,labels=24 --labels 24 --tolerance 0 --max-rounds 2000",
        }
        for name, line in unfinished.items():
            it.submit(name, line, "user")
        for name in unfinished:
            it.await_round(name, 5)
        # With two nodes the jobs pause, so that their saved rounds can be noted. The third's disk is a little behind.
        nodes = events(f"cluster status {it.folder}")[0]["nodes"]
        os.killpg(next(node["pid"] for node in nodes if not node["leader"]), signal.SIGKILL)
        until(lambda: all(it.status(name)["state"] != "running" for name in unfinished))
        if ended := [name for name in unfinished if it.status(name)["state"] != "paused"]:
            raise RuntimeError(f"{ended} ended before a node was killed; make those jobs longer")
        time.sleep(3)
        return it.contents(without_result=("failed",)) | {"commands": lines | unfinished}


def begin(it: Cluster) -> None:
    it.add_user("user")
    it.add_user("revoked")
    run(it.line("user revoke revoked"))
    it.finish("before", "label mosaic:64x64,seed=1 --tile 32", "user")
    it.forget("forgotten-0")


def own_etcd() -> Any:
    it = Cluster("own_etcd")
    urls = f"--listen-client-urls {ETCD} --advertise-client-urls {ETCD} --listen-peer-urls http://127.83.0.1:2380"
    with subprocess.Popen(["etcd", "--data-dir=own_etcd/etcd", *urls.split()], stderr=subprocess.DEVNULL) as etcd:
        try:
            with it.up(f"--nodes 3 --etcd {ETCD}"):
                begin(it)
                it.finish("weighted", f"label {SCENE} --weights weights/grid.json", "user")
                return it.contents() | {"etcd": urls}
        finally:
            etcd.terminate()


def store() -> Any:
    """A cluster with a worker, which keeps its results, an input of many files and a map in an object store."""
    it = Cluster("store")
    with stores.s3(corpus.BUCKET) as bucket:
        os.environ.update(bucket.env())
        shutil.copytree("predict/function-finished.zarr", "store/bucket/inputs/scores.zarr")
        bucket.upload("store/bucket")
        line = f"label {bucket.url}/inputs/scores.zarr --scores probabilities --tile 32 -o {bucket.url}/maps/map.zarr"
        roots = f"--allow-read {bucket.url}/inputs --allow-write {bucket.url}/maps"
        with it.up(f"--nodes 3 --workers 1 --store {bucket.url}/cluster {roots}"):
            begin(it)
            it.finish("published", line, "user")
            it.finish("merged", f"label {RASTER} --min-area 40 --upload", "user")
            expected = it.contents() | {"command": line}
        bucket.download("store/bucket")
    return expected


def recovered() -> Any:
    """n4 and n5 were missed by the recovery, and have not run since."""
    it = Cluster("recovered")
    with it.up("--nodes 5"):
        begin(it)
        it.recover_with("n1", "n2", "n3")
        it.finish("after", "label inputs/frustrated --max-rounds 3", "user")
        return it.contents()


def merged() -> Any:
    """Two halves were recovered apart, and have met. They had two jobs under one key, and one job has a spare."""
    it = Cluster("merged")
    write_frustrated(Path("merged/model"), 32, 2)
    with it.up(f"--nodes 6 --allow-read {ROOT}/merged/model"):
        begin(it)
        job = it.submit("split", f"label merged/model {ENDLESS} --shards 1")
        it.await_round(job, 2)
        it.recover_with("n1", "n2", "n3")
        run(it.line(f"cancel {job}"))
        it.await_archiving(job)
        end = it.status(job)["saved_round"]
        it.finish("first-rival", "label mosaic:16x16", "user", key="one-key")
        it.recover_with("n4", "n5", "n6")
        it.finish("second-rival", "label mosaic:32x32", "user", key="one-key")
        it.await_round(job, end + 40)
        run(f"cluster down {it.folder}")
        # The later rounds are now known only to etcd, and their outputs cannot be made again.
        shutil.rmtree("merged/model")
        for segment in Path(it.folder).glob("n[456]/files/*.log"):
            segment.unlink()
        run(f"cluster up {it.folder}")
        pattern = rf"as of round {end} can be fetched as job (\w+)"
        spare = until(lambda: re.search(pattern, attempt(it.line(f"fetch {job} -o merged.npy")).stderr))[1]
        until(lambda: attempt(it.line("jobs --json")).stdout.count("-rival") == 2)
        return it.contents(without_result=("split",)) | {"spare": {"job": spare} | it.result(spare, "label")}


def parents() -> Any:
    """A map under weights whose bands have names, and one with a cost of change and a confidence."""
    with rasterio.open(shutil.copy(SCENE, "parents/scores.tif"), "r+") as file:
        file.descriptions = "water", "trees", "urban"
    run("label parents/scores.tif --scores logits --smoothing 4 -o parents/truth.tif")
    run("learn parents/scores.tif --annotations parents/truth.tif --scores logits -o parents/weights.json")
    with rasterio.open(SCENE) as source:
        wide = np.tile(source.read(), (1, 1, 2100 // source.width + 1))[:, :16]
        profile = source.profile | {"height": 16, "width": wide.shape[2]}
    with rasterio.open("parents/wide.tif", "w", **profile) as file:
        file.write(wide)
    run("label parents/wide.tif --scores logits --smoothing 9 -o parents/previous.tif")
    lines = {
        "weighted": "label parents/scores.tif --weights parents/weights.json --tile 16",
        "changed": "label parents/wide.tif --scores logits --previous parents/previous.tif --change-cost 1",
    }
    for name, line in lines.items():
        run(f"{line} -o parents/{name}.tif --confidence parents/{name}-sure.tif")
    return lines


def companions() -> Any:
    """Maps of two versions with their confidence and trust, on a disk and in a store. The second is an update."""
    write_pins("companions", "inputs/annotations.tif")
    shutil.copy("weights/grid.json", "companions/weights.json")
    Path("companions/maps").mkdir()
    command, maps = "label inputs/features.tif --weights companions/weights.json --tile 64", {}
    with stores.s3("companions") as bucket:
        os.environ.update(bucket.env())
        for ending, folder in itertools.product(("tif", "vrt", "zarr"), ("companions/maps", f"{bucket.url}/maps")):
            names = [f"{folder}/{name}.{ending}" for name in ("map", "confidence", "trust")]
            outputs, runs = "-o {} --confidence {} --trust-map {}".format(*names), []
            for options in ("", "--update --pins companions/first.tif"):
                report = events(f"{command} {options} {outputs}")[-1]
                bucket.download("companions/bucket")
                copies = [Path(name.replace(bucket.url, "companions/bucket")) for name in names]
                runs.append({"report": report, "digests": [corpus.digest_of_file(copy) for copy in copies]})
                shutil.rmtree("companions/bucket", ignore_errors=True)
            maps[names[0]] = {"names": names, "runs": runs, "listed": [events(f"versions {name}") for name in names]}
        bucket.download("companions/bucket")
    return {"command": command, "maps": maps}


def interrupted() -> Any:
    """Maps with a confidence, in a store, whose second run was refused one record of a log, or all records from that one on."""
    cases = {
        "confidence-committed": ("sure.tif", 6, True),
        "confidence-installed": ("map.tif", 5, True),
        "confidence-undone": ("map.tif", 5, False),
        "first-confidence-undone": ("map.tif", 5, False),
    }
    with stores.serving(server := Bucket(Path.cwd())):
        os.environ.update(server.env)
        for case, (name, record, is_lasting) in cases.items():
            is_first = case.startswith("first")
            out = f"-o s3://bucket/{case}/map.tif"
            confidence = f"--confidence {'interrupted' if is_first else f's3://bucket/{case}'}/sure.tif"
            run(f"label mosaic:20x20,seed=1 {out} {'' if is_first else confidence}")
            server.meddle = refusing(f"{case}/.seamline/{name}/log/{record:08}.json", is_lasting)
            if not attempt(f"label mosaic:20x20,seed=2 {out} {confidence}").returncode:
                raise RuntimeError(f"the run of {case} has not failed")
            server.meddle = lambda _: None
        server.download(Path("interrupted/bucket"))
    return {"cases": list(cases)}


def refusing(key: str, is_lasting: bool) -> Callable[[Request], Answer | None]:
    """Refuses the write of one record, and if that is lasting, those of all records after it."""
    refused: list[str] = []

    def meddle(request: Request) -> Answer | None:
        if request.command == "PUT" and (is_lasting and "/log/" in request.key if refused else request.key == key):
            refused.append(request.key)
            return error(403, "AccessDenied")
        return None

    return meddle


def write_many_files(folder: Path) -> None:
    """The same logits as a Zarr whose manifest has two parts that are blobs, and as a mosaic. Both lack some files."""
    import zarr

    random = np.random.default_rng(3)
    truth = random.integers(3, size=(12, 70)).repeat(16, 0).repeat(16, 1)
    logits = (8 * (truth == np.arange(3)[:, None, None]) + random.integers(-6, 7, (3, *truth.shape))) / 4
    logits[:, :64, :160] = np.nan
    layout = {"chunks": (3, 8, 8), "fill_value": np.nan, "dimension_names": ["band", "y", "x"]}
    zarr.create_array(folder / "scores.zarr", data=logits.astype(np.float16), compressors=None, **layout)
    (folder / "pieces").mkdir()
    for top, left in itertools.product(range(0, 192, 64), range(0, 1120, 160)):
        where = {"crs": "EPSG:32633", "transform": rasterio.Affine(1, 0, 500000 + left, 0, -1, 4100000 - top)}
        if top or left:
            path = folder / f"pieces/{top}-{left}.tif"
            with rasterio.open(path, "w", "GTiff", 160, 64, 3, dtype="float32", compress="deflate", **where) as file:
                file.write(logits[:, top : top + 64, left : left + 160])
    # An archive keeps whole seconds.
    for path in folder.rglob("*"):
        os.utime(path, (10**9, 10**9))


def manifests() -> Any:
    """Jobs and maps whose inputs have many files: on a disk under `--state`, and in the store of a cluster."""
    it, inputs = Cluster("manifests"), Path("manifests/bucket/inputs")
    inputs.mkdir(parents=True)
    write_many_files(inputs)
    models, alone, commands = {"zarr": "scores.zarr", "mosaic": "pieces/*.tif"}, {}, {}
    for name, model in models.items():
        line = f"label {inputs}/{model} --scores logits --tile 64"
        outputs = f"--state manifests/{name}-state --confidence manifests/{name}-confidence.tif"
        alone[name] = {"command": line} | written(f"{line} {outputs}", f"manifests/{name}.tif")
    with stores.s3("manifests") as bucket:
        os.environ.update(bucket.env())
        bucket.upload("manifests/bucket")
        roots = f"--allow-read {bucket.url}/inputs --allow-write {bucket.url}/maps"
        with it.up(f"--nodes 3 --store {bucket.url}/cluster {roots}"):
            begin(it)
            for name, model in models.items():
                line = f"label {bucket.url}/inputs/{model} --scores logits --tile 64 -o {bucket.url}/maps/{name}.tif"
                it.finish(name, commands.setdefault(name, line), "user")
            expected = it.contents() | {"commands": commands, "alone": alone}
        for prefix in ("cluster", "maps"):
            bucket.download("manifests/bucket", prefix)
    return expected


def write_wide(path: str, height: int, width: int, seed: int, classes: int = 3, **layout: Any) -> None:
    """Logits in which no two tiles are alike. Without a layout the file is in strips."""
    truth = np.random.default_rng(seed).integers(classes, size=(height // 16, width // 16)).repeat(16, 0).repeat(16, 1)
    where = {"crs": "EPSG:32633", "transform": rasterio.Affine(1, 0, 500000, 0, -1, 4100000), "compress": "deflate"}
    with rasterio.open(path, "w", "GTiff", width, height, classes, dtype="float32", **where, **layout) as file:
        file.write(np.float32(2.5) * (truth == np.arange(classes)[:, None, None]))


def run_by_rows(it: Cluster, bucket: stores.S3) -> Any:
    """Runs jobs whose inputs in a store decide the order of their tiles, and one of the usual order. Gives the contents."""
    inputs, url = f"{it.part}/bucket/inputs", f"{bucket.url}/inputs"
    Path(inputs).mkdir(parents=True)
    for seed, name in enumerate(["strips", "later"]):
        write_wide(f"{inputs}/{name}.tif", 192, 1280, seed)
    write_wide(f"{inputs}/squares.tif", 192, 1280, 2, tiled=True)
    write_wide(f"{inputs}/stack.tif", 192, 1280, 3, classes=24, tiled=True, interleave="band")
    bucket.upload(f"{it.part}/bucket")
    begin(it)
    label = "--scores logits --tile 64"
    lines = {name: f"label {url}/{name}.tif {label}" for name in ("strips", "squares", "stack")}
    lines["window"] = f"{lines['strips']} --window 32,64,150x1100"
    lines["marginals"] = f"marginals {url}/strips.tif --scores logits --tile 64"
    lines["series"] = f"label {url}/strips.tif {url}/later.tif {label}"
    for name, line in lines.items():
        it.finish(name, line, "user")
    expected = it.contents(without_result=("series",))
    run(it.line(f"fetch series -o {it.part}-{{date}}.tif"))
    dates = {date: corpus.digest_of_file(Path(f"{it.part}-{date}.tif")) for date in ("strips", "later")}
    return expected | {"dates": dates}


def rows() -> Any:
    """A cluster with a store, and a `--state` folder, whose jobs are stored row by row."""
    it = Cluster("rows")
    with stores.s3("rows") as bucket:
        os.environ.update(bucket.env())
        with it.up(f"--nodes 3 --store {bucket.url}/cluster --allow-read {bucket.url}/inputs"):
            expected = run_by_rows(it, bucket)
        line = f"label {bucket.url}/inputs/strips.tif --scores logits --tile 64 --state rows/state"
        expected["alone"] = written(line, "rows.npy")
        bucket.download("rows/bucket", "cluster")
    return expected


def harmed() -> Any:
    """The same jobs, after 0.5.0 has recovered the cluster from its store and dropped their order from their headers."""
    it, earlier, disk = Cluster("harmed"), os.environ["EARLIER"], "harmed/cluster/n1"
    with stores.s3("harmed") as bucket:
        os.environ.update(bucket.env())
        roots = f"--store {bucket.url}/cluster --allow-read {bucket.url}/inputs"
        run(f"cluster up {it.folder} {NODES} --nodes 1 {roots}", earlier)
        run(f"cluster down {it.folder}", earlier)
        shutil.copytree(disk, "harmed/copy")
        with it.up(""):
            expected = run_by_rows(it, bucket)
        shutil.rmtree(disk)
        Path("harmed/copy").rename(disk)
        try:
            run(f"cluster start {it.folder} n1", earlier)
            until(lambda: '"recovered":true' in attempt(f"cluster recover {it.folder} --json", earlier).stdout)
            run(it.line("fetch strips -o harmed.npy"), earlier)
        finally:
            run(f"cluster down {it.folder}", earlier)
        if corpus.digest_of_file(Path("harmed.npy")) == expected["jobs"]["strips"]["digest"]:
            raise RuntimeError("the map is not scrambled")
        # This release then stores the damaged headers again, with their fields at the defaults.
        with it.up(""):
            it.finish("after", "label mosaic:16x16", "user")
            expected["jobs"]["after"] = {"status": it.status("after")} | it.result("after", "label")
        bucket.download("harmed/bucket", "cluster")
    return expected


def series() -> Any:
    """The maps of three dates with their map of change, in two versions. The second has the first of two corrections."""
    dates = ["2022", "2023", "2024"]
    for seed, date in enumerate(dates):
        write_scene(Path("series/scene"), 160, seed)
        Path("series/scene/features.tif").rename(f"series/{date}.tif")
    write_pins("series", "series/scene/annotations.tif")
    command = "label " + " ".join(f"series/{date}.tif" for date in dates) + " --scores logits --tile 64"
    expected: dict[str, Any] = {"command": command}
    for ending in ("tif", "vrt", "zarr"):
        Path(f"series/{ending}").mkdir()
        outputs = f"-o series/{ending}/{{date}}.{ending} --change series/{ending}/change.{ending}"
        names, runs = [f"series/{ending}/{name}.{ending}" for name in [*dates, "change"]], []
        for options in ("", "--update --pins 2024=series/first.tif"):
            report = events(f"{command} {options} {outputs}")[-1]
            runs.append({"report": report, "digests": [corpus.digest_of_file(Path(name)) for name in names]})
        expected[ending] = {"outputs": outputs, "names": names, "runs": runs}
    return expected


def trees() -> Any:
    """Maps so wide that their proofs have a level of nodes, and that an update of the `.vrt` shares its parent's pieces."""
    width = 66 * 1024
    write_wide("trees/scores.tif", 32, width, 0, classes=2, tiled=True)
    with rasterio.open("trees/scores.tif") as scores:
        wrong, profile = scores.read().argmin(0)[None].astype(np.uint8), scores.profile
    pins = np.full_like(wrong, 255)
    for name, left in [("first", 100), ("both", 40000)]:
        pins[:, 8:16, left : left + 8] = wrong[:, 8:16, left : left + 8]
        with rasterio.open(f"trees/{name}.tif", "w", **profile | {"count": 1, "dtype": "uint8", "nodata": 255}) as file:
            file.write(pins)
    command = "label trees/scores.tif --scores logits --tile 256"
    lines = [command, f"{command} --update --pins trees/first.tif"]
    names = [f"trees/map.{ending}" for ending in ("tif", "vrt", "zarr")]
    return {"command": command} | {name: [written(line, name) for line in lines] for name in names}


def shards() -> Any:
    """A finished `predict` store in shards, and one whose run was interrupted."""
    import seamline

    image = np.random.default_rng(0).integers(0, 256, (3, 10, 24), np.uint8).repeat(16, 1).repeat(16, 2)
    np.save("shards/image.npy", image)

    def interrupt(event: Any) -> None:
        if event["done"] > 0.3:
            raise KeyboardInterrupt

    settings = corpus.WINDOW, corpus.HALO
    name = seamline.predict(corpus.network, image, "shards/finished.zarr", *settings, shards=True)
    with contextlib.suppress(KeyboardInterrupt):
        seamline.predict(
            corpus.network, image, "shards/partial.zarr", *settings, shards=True, workers=1, progress=interrupt
        )
    return {"digest": corpus.digest(seamline.label(name, scores="probabilities", smoothing=0).labels)}


def census() -> Any:
    """Weights that keep a census of their annotations, and what learning from them gave after a small correction."""
    write_scene(Path("census/scenes/a"), 512, 4)
    command = "learn census/scenes --legend inputs/legend.json --tile 64 --max-rounds 20"
    run(f"{command} -o census/weights.json")
    with rasterio.open("census/scenes/a/annotations.tif", "r+") as file:
        window = (8, 24), (8, 24)
        file.write((file.read(window=window) + 1) % 3, window=window)
    return {"command": command, "report": events(f"{command} --weights census/weights.json -o census.json")[-1]}


def main() -> None:
    parts = [inputs, weights, maps, predict, state, cluster, recovered]
    parts += {"0.2.0": [own_etcd], "0.3.0": [own_etcd, merged], "0.4.0-early": [own_etcd, versions]}.get(
        RELEASE, [own_etcd, versions, updates, holes, patches, parents, store, companions, interrupted, manifests]
    )
    if tuple(map(int, VERSION.split("."))) >= (0, 6):
        parts += [rows, series, trees, shards, census] + [harmed] * (RELEASE == "0.6.0")
    ROOT.mkdir(parents=True, exist_ok=True)
    os.chdir(ROOT)
    for make in parts:
        if make.__name__ in sys.argv[2:] or not sys.argv[2:]:
            shutil.rmtree(make.__name__, ignore_errors=True)
            Path(make.__name__).mkdir()
            pack(make.__name__, make())


if __name__ == "__main__":
    main()
