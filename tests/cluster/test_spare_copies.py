"""On disks that are mostly full, an outage must leave no copies behind that keep jobs from running."""

import contextlib

import numpy as np
import pytest

import rig

SETTINGS = ("--tile", 32, "--max-rounds", 1)


def length(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_size
    return 0


def used(cluster):
    """The bytes in each node's files."""
    return [sum(map(length, (cluster.disk(name) / "files").iterdir())) for name in cluster.pids]


def write_model(tmp_path, seed, side=256):
    (folder := tmp_path / f"model{seed}").mkdir()
    return rig.write_frustrated(folder, side, seed)


@pytest.mark.parametrize("outage", ["kill", "freeze", "wipe"])
def test_jobs_run_again_on_disks_that_are_four_fifths_full_after_two_nodes_were_away(up, tmp_path, outage):
    cluster, results = up(5, "--memory", "512MiB", "--disk", "64MiB"), {}
    for seed in range(8):
        model = write_model(tmp_path, seed)
        job = cluster.ask("marginals", model, *SETTINGS, "--upload", "-o", tmp_path / "out.npy")[0]["job"]
        results[job] = np.load(tmp_path / "out.npy")
    rig.until(lambda: all(cluster.count_in_logs(f"job {job} is archived") for job in results), "the jobs to be archived")
    blobs = dict(sorted((path.name, length(path)) for path in cluster.folder.glob("n*/files/blob-*")))
    limit = 3 * (sum(blobs.values()) + sum(result.nbytes for result in results.values())) // 4
    cluster.up("--disk", f"{limit >> 10}KiB")
    cluster.voters()

    away = cluster.workers()[:2]
    (cluster.freeze if outage == "freeze" else cluster.kill)(*away)
    rig.until(lambda: sorted(used(cluster))[2] > limit * 0.84, "the other three disks to fill up")
    if outage == "wipe":
        cluster.wipe(*away)
    (cluster.thaw if outage == "freeze" else cluster.start)(*away)

    cluster.ask("marginals", write_model(tmp_path, 8, side=64), *SETTINGS, "-o", tmp_path / "out.npy")
    rig.until(lambda: max(used(cluster)) < limit / 32 * 27, "the spare copies to go")
    rig.until(lambda: all(len(list(cluster.folder.glob(f"n*/files/{blob}"))) == 3 for blob in blobs), "three copies of each blob")
    for job, expected in results.items():
        assert np.array_equal(cluster.fetch(job), expected)
    assert not cluster.count_in_logs("were recomputed")
