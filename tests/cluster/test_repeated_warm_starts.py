"""A job that learns from earlier weights is repeated under its key."""

import pytest

import jobs
import rasters
import rig
import users


@pytest.mark.parametrize("door", ["http", "command"])
@pytest.mark.parametrize(
    "out",
    [
        pytest.param("new.json", id="control"),
        pytest.param("weights.json", id="in place", marks=pytest.mark.known_bug("U209")),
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
