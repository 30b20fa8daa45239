"""Has release 0.3.0 leave clusters in the states that are hardest to upgrade, and adds them to its corpus.

PYTHON tools/make_upgrade_corpus.py PROGRAM [PART ...]
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import corpus
from file_faults import Faults
from make_corpus import ENDLESS, Cluster, begin, events, pack, run, until, write_frustrated

# A map's owner is recorded by its path, so a test has to unpack it in the same place.
ROOT = Path("/var/tmp/seamline-corpus")
ENDINGS = ("tif", "vrt", "zarr")


def kill_a_follower(it: Cluster) -> str:
    """With two nodes of three, jobs pause."""
    node = next(node for node in events(f"cluster status {it.folder}")[0]["nodes"] if not node["leader"])
    os.killpg(node["pid"], signal.SIGKILL)
    return str(node["name"])


def outputs() -> Any:
    """Maps that have changed hands, and jobs that were publishing. A command has overtaken some of those."""
    it, maps = Cluster("outputs"), ROOT / "outputs/maps"
    maps.mkdir()

    def lines(seed: int, *stems: str) -> list[tuple[str, str]]:
        pairs = [(stem, end) for stem in stems for end in ENDINGS]
        return [(f"{stem}-{end}", f"label mosaic:32x32,seed={seed} -o {maps}/{stem}.{end}") for stem, end in pairs]

    with pytest.MonkeyPatch.context() as patch:
        faults = Faults(ROOT / "faults", patch)
        with it.up(f"--nodes 3 --allow-write {maps}"):
            it.add_user("ada")
            it.add_user("bob")
            for name, line in lines(1, "adas", "bobs", "commands"):
                it.finish(name, line, "ada")
            subprocess.run(["rm", "-r", *maps.glob("bobs.*")], check=True)
            for name, line in lines(2, "bobs"):
                it.finish(f"{name}-again", line, "bob")
            for _, line in lines(3, "commands", "rewritten", "untouched"):
                run(line)
            absent = kill_a_follower(it)
            time.sleep(5)
            owed = [it.submit(name, line) for name, line in lines(4, "free", "taken", "rewritten", "untouched")]
            faults.add("hang", f"{maps}/")
            run(f"cluster start {it.folder} {absent}")
            until(lambda: all(it.status(job)["state"] == "publishing" for job in owed))
    for _, line in lines(5, "taken", "rewritten"):
        run(line)
    run("label mosaic:32x32,seed=4 -o owed.tif")
    paths = [Path("owed.tif"), *(path for end in ENDINGS for path in maps.glob(f"*.{end}"))]
    return {path.name: corpus.digest_of_file(path) for path in paths}


def behind() -> Any:
    """The user's own etcd is an earlier copy, which lacks nothing but the last rounds of a job."""
    it, url = Cluster("behind"), "http://127.83.0.2:2379"
    urls = f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls http://127.83.0.2:2380"

    @contextlib.contextmanager
    def running() -> Iterator[None]:
        with subprocess.Popen(["etcd", "--data-dir=etcd", *urls.split()], stderr=subprocess.DEVNULL) as etcd:
            try:
                with it.up(f"--nodes 3 --etcd {url}"):
                    yield
            finally:
                etcd.terminate()

    write_frustrated(Path("frustrated"), 32, 1)
    with running():
        begin(it)
        job = it.submit("unfinished", f"label frustrated {ENDLESS} --upload", "user")
        it.await_round(job, 5)
    shutil.copytree("etcd", "behind/etcd")
    with running():
        it.await_round(job, it.status(job)["saved_round"] + 50)
        kill_a_follower(it)
        until(lambda: it.status(job)["state"] == "paused")
        time.sleep(3)
        return it.contents() | {"etcd": urls}


def missed() -> Any:
    """Three of six nodes, two of them voters, were killed before a job ended."""
    it = Cluster("missed")
    write_frustrated(Path("model"), 32, 1)
    with it.up(f"--nodes 6 --allow-read {ROOT}/model"):
        begin(it)
        until(lambda: sum(node["voter"] for node in events(f"cluster status {it.folder}")[0]["nodes"]) == 5)
        nodes = events(f"cluster status {it.folder}")[0]["nodes"]
        early = sorted(nodes, key=lambda node: (node["leader"], node["voter"]))[:3]
        job = it.submit("night", f"label model {ENDLESS.replace('100000', '300')} --rounds-ahead 1", "user")
        it.await_round(job, 5)
        for node in early:
            os.killpg(node["pid"], signal.SIGKILL)
        assert it.status(job)["saved_round"] < 300
        it.await_archiving(job)
        return it.contents() | {"early": [node["name"] for node in early]}


def main() -> None:
    ROOT.mkdir(exist_ok=True)
    os.chdir(ROOT)
    # A map's stamp has its time to the nanosecond.
    os.environ["TAR_OPTIONS"] = "--format=posix"
    try:
        for make in (outputs, behind, missed):
            if make.__name__ in sys.argv[2:] or not sys.argv[2:]:
                Path(make.__name__).mkdir()
                pack(make.__name__, make())
    finally:
        shutil.rmtree(ROOT)


if __name__ == "__main__":
    main()
