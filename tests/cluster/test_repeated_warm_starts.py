"""A job that learns from earlier weights is repeated under its key."""

import pytest

import jobs
import rasters
import rig
import users
import writers


@pytest.mark.parametrize("door", ["http", "command"])
@pytest.mark.parametrize(
    "out",
    [
        pytest.param("new.json", id="control"),
        pytest.param("weights.json", id="in place"),
    ],
)
def test_a_warm_start_can_be_repeated_under_its_key(folders, tmp_path, out, door):
    (scene := tmp_path / "root/scenes/a").mkdir(parents=True)
    weights, out = tmp_path / "root/weights.json", tmp_path / "root" / out
    cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", tmp_path / "root")
    for name, values in zip(("annotations", "features"), rasters.speckled(1, 32, 32, 3, 8)):
        rasters.write(scene / f"{name}.tif", values)
    learn = "learn", scene.parent, "--labels", 3
    jobs.succeed(*learn, "--max-rounds", 2, "-o", weights)

    def submit():
        if door == "command":
            return cluster.ask(*learn, "--warm-start", weights, "-o", out, "--detach", "--key", "monday")[0]["job"]
        order = {"key": "monday", "goal": "learn", "model": str(scene.parent), "config": {"labels": 3}}
        return users.submit(
            cluster, cluster.token(), order | {"reading": {"weights": str(weights)}, "output": {"path": str(out)}}
        )

    job = submit()
    rig.until(lambda: users.state(cluster, job) == "done", "the weights")
    assert submit() == job


@pytest.mark.parametrize("way", ["state", "key", "detached"])
def test_only_a_jobs_own_result_stands_in_for_its_warm_start(folders, tmp_path, way):
    (scene := tmp_path / "root/scenes/a").mkdir(parents=True)
    for name, values in zip(("annotations", "features"), rasters.speckled(1, 32, 32, 3, 8)):
        rasters.write(scene / f"{name}.tif", values)
    weights, identity = tmp_path / "root/weights.json", ("--state", tmp_path / "state")
    if way != "state":
        cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", tmp_path / "root")
        identity = "--key", "monday", "--cluster", cluster.folder, *["--detach"] * (way == "detached")
    learn = "learn", scene.parent, "--labels", 3, "-o", weights
    jobs.succeed(*learn, "--max-rounds", 2)
    jobs.succeed(*(warm := (*learn, "--warm-start", weights, *identity)))
    if way == "detached":
        cluster.ask("watch", "monday")
    result = weights.read_bytes()
    jobs.succeed(*warm)
    assert weights.read_bytes() == result
    assert writers.run(*warm, "--max-rounds", 77).returncode == 2
    jobs.succeed(*learn, "--max-rounds", 5)
    assert writers.run(*warm).returncode == 2
    weights.write_bytes(result)
    rasters.write(scene / "annotations.tif", rasters.speckled(2, 32, 32, 3, 8)[0])
    assert writers.run(*warm).returncode == 2
