"""Clusters of release 0.3.0 whose outputs or whose etcd are not as their records say."""

import contextlib
import fcntl
import shutil
import subprocess
from pathlib import Path

import pytest

import corpus
import jobs
import rig
import users
from test_stored_clusters import OldCluster, unpack  # noqa: F401
from vouching import finish

# Owners are recorded by path, and tools/make_upgrade_corpus.py has made them here.
ROOT = Path("/var/tmp/seamline-corpus")
ENDINGS = "tif", "vrt", "zarr"

pytestmark = pytest.mark.filterwarnings("ignore:Dataset has no geotransform")


@contextlib.contextmanager
def unpacked(part):
    with ROOT.with_suffix(f".{part}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(ROOT / part, ignore_errors=True)
        try:
            with contextlib.closing(OldCluster("0.3.0", part, ROOT)) as cluster:
                yield cluster
        finally:
            shutil.rmtree(ROOT / part)


def digest(name):
    return corpus.digest_of_file(ROOT / "outputs/maps" / name)


def end_of(cluster, job):
    return rig.until(lambda: (it := cluster.status(job))["state"] in ("done", "failed") and it, f"the end of {job}")


def test_a_job_that_was_publishing_replaces_only_what_it_had_seen():
    with unpacked("outputs") as cluster:
        cluster.up(roots=())
        for ending in ENDINGS:
            for stem in "taken", "rewritten":
                end = end_of(cluster, f"{stem}-{ending}")
                assert digest(f"{stem}.{ending}") == cluster.expected[f"{stem}.{ending}"]
                assert end["state"] == "failed" and "written since the job was submitted" in end["reason"]
            for stem in "free", "untouched":
                assert end_of(cluster, f"{stem}-{ending}")["state"] == "done"
                assert digest(f"{stem}.{ending}") == cluster.expected["owed.tif"]


def test_what_a_job_had_written_before_the_upgrade_is_removed():
    with unpacked("outputs") as cluster:
        maps = ROOT / "outputs/maps"
        # 0.3.0 named them by a hash of the output's name, the end of the job's id, and a random number.
        starts = ".seamline-a90554fc-252cd101", ".seamline-ccb6eb05-2d6b7d4f", "free.vrt.pieces/da151f62"
        pieces = [maps / f"{start}00000001" for start in starts]
        for folder in *pieces, (others := maps / "free.vrt.pieces/0000000000000001"):
            folder.mkdir(parents=True)
            (folder / "unfinished").touch()
        cluster.up(roots=())
        assert {end_of(cluster, f"free-{ending}")["state"] for ending in ENDINGS} == {"done"}
        assert others.exists() and not any(folder.exists() for folder in pieces)


def test_a_map_is_not_given_to_whoever_once_had_its_name():
    def submit(user, name):
        return cluster.run_as(user, "label", "mosaic:32x32,seed=4", "--detach", "-o", ROOT / "outputs/maps" / name)

    with unpacked("outputs") as cluster:
        cluster.up(roots=())
        for name in (f"{stem}.{ending}" for stem in ("bobs", "commands") for ending in ENDINGS):
            refused = submit("ada", name)
            assert refused.returncode and "has not published it for ada" in refused.stderr, name
            assert digest(name) == cluster.expected[name]
        for name in "adas.tif", "adas.vrt", "adas.zarr", "bobs.tif", "bobs.zarr":
            job = jobs.events_of(jobs.output_of(submit(name[:3], name)))[0]["job"]
            assert end_of(cluster, job)["state"] == "done" and digest(name) == cluster.expected["owed.tif"]


def test_a_map_from_before_the_logs_is_no_other_users_input():
    def is_refused(user, name):
        order = {"key": "k", "model": "mosaic:32x32", "reading": {"pins": str(next(maps.glob(name)))}}
        ask = lambda: users.ask(
            cluster.addresses()[0], (maps.parent / f"{user}.token").read_text().strip(), "POST", "check", order
        )
        return b"not shared with you" in rig.until(
            lambda: (answer := ask())[0] not in (None, 503) and answer[1], "an answer"
        )

    with unpacked("outputs") as cluster:
        maps = ROOT / "outputs/maps"
        cluster.up(roots=())
        for name in "adas.tif", "adas.vrt", "adas.vrt.pieces/*/*.tif", "adas.zarr", "bobs.tif", "bobs.zarr":
            assert [user for user in ("ada", "bob") if not is_refused(user, name)] == [name[:3]], name
        replacing = cluster.run_as(
            "ada", "label", "mosaic:32x32,seed=4", "--detach", "--share", "bob", "-o", maps / "adas.tif"
        )
        assert end_of(cluster, jobs.events_of(jobs.output_of(replacing))[0]["job"])["state"] == "done"
        assert is_refused("bob", ".seamline/adas.tif/kept/*/adas.tif") and not is_refused("bob", "adas.tif")


def test_an_etcd_that_lacks_only_rounds_is_not_believed():
    with unpacked("behind") as cluster:
        command = ["etcd", f"--data-dir={ROOT}/behind/etcd", *cluster.expected["etcd"].split()]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as etcd:
            try:
                cluster.start("n1", "n2", "n3")
                rig.until(lambda: cluster.count_in_logs("in etcd are converted"), "the conversion")
                rig.until(lambda: cluster.recover()["recovered"], "etcd to be halted")
                cluster.check_all()
            finally:
                etcd.kill()


def test_a_job_gets_its_true_end_though_the_machines_that_saw_it_return_late():
    with unpacked("missed") as cluster:
        early = cluster.expected["early"]
        cluster.start(*early)
        assert cluster.recover()["recovered"]
        later = finish(cluster, early[0], "later")
        rig.until(lambda: cluster.count_in_logs(f"job {later} is archived"), "ended jobs to be archived")
        cluster.ask("forget", later)
        cluster.up(roots=())
        rig.until(lambda: cluster.count_in_logs("is left to import") >= 6, "the imports")
        assert sorted(it["name"] for it in cluster.jobs()) == ["before", "night"]
        cluster.check_job(cluster.expected["jobs"]["night"])


@pytest.mark.parametrize("release", corpus.having("own_etcd"))
def test_the_users_own_etcd_is_converted_though_every_disk_is_new(unpack):  # noqa: F811
    cluster = unpack("own_etcd")
    cluster.wipe("n1", "n2", "n3")
    cluster.start("n1", "n2", "n3")
    assert corpus.includes(cluster.ask("user", "list"), cluster.expected["users"])
    assert {it["name"] for it in cluster.jobs()} == cluster.expected["jobs"].keys()
