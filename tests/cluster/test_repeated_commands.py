"""The same command with the same key finds its job, whichever nodes are up."""

import json
import os
from pathlib import Path

import jobs
import rasters
import rig


def submit(cluster, *model):
    return jobs.run("label", *model, "--key", "nightly", "--detach", "--cluster", cluster.folder)


def test_a_job_that_was_uploaded_is_found_once_the_nodes_can_read_its_model(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--threads", 1, roots=[])
    model = rig.write_frustrated(tmp_path, 24, seed=1), "--max-rounds", 2
    job = jobs.output_of(submit(cluster, *model))
    cluster.down()
    assert jobs.output_of(submit(cluster.up(), *model)) == job
    assert "another model" in submit(cluster, *model, "--tile", 16).stderr
    rig.write_frustrated(tmp_path, 24, seed=2)
    assert "another model" in submit(cluster, *model).stderr


def test_a_job_that_was_read_in_place_is_found_once_the_nodes_cannot_read_its_model(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--threads", 1)
    model = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 32, 32)[1]), *rasters.LOGITS
    job = jobs.output_of(submit(cluster, *model))
    assert jobs.output_of(submit(cluster, *model, "--upload")) == job
    cluster.down()
    assert jobs.output_of(submit(cluster.up("--reset-roots", roots=[]), *model)) == job
    assert "no user" in submit(cluster, *model, "--share", "nobody").stderr
    rasters.write(model[0], rasters.speckled(2, 32, 32)[1])
    assert "another model" in submit(cluster, *model).stderr


def test_an_upload_finds_its_job_although_a_new_one_would_not_fit(up, tmp_path):
    cluster = up(4, "--memory", "512MiB", "--disk", "68MiB")
    model = rig.write_frustrated(tmp_path, 1000, seed=1), "--tile", 64, "--max-rounds", 2, "--upload"
    job = jobs.output_of(submit(cluster, *model))
    cluster.ask("watch", job.strip())
    cluster.kill("n4")
    rig.until(lambda: cluster.get("node")["nodes_up"] == 3, "n4 to be missed")
    assert jobs.output_of(submit(cluster, *model)) == job
    assert jobs.run("label", *model, "--detach", "--cluster", cluster.folder).returncode == 3
    (tmp_path / "other").mkdir()
    assert "another model" in submit(cluster, rig.write_frustrated(tmp_path / "other", 1000, seed=2), *model[1:]).stderr


def test_a_job_is_found_after_a_chmod_of_its_input(folders, tmp_path):
    def post():
        request = {"key": "by name", "model": str(path), "reading": {"scores": "logits"}}
        answer, body = cluster.call(cluster.addresses()[0], "POST", "jobs", request)
        return answer.status, json.loads(body).get("job")

    cluster = folders().up("--nodes", 1, "--threads", 1)
    path = Path(rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 32, 32)[1]))
    first = jobs.output_of(submit(cluster, path, *rasters.LOGITS)), post()
    path.chmod(0o444)
    assert (jobs.output_of(submit(cluster, path, *rasters.LOGITS)), post()) == first and first[1][0] == 200
    os.utime(path, (10**9, 10**9))
    assert post()[0] == 400


def write_under_the_old_time(path, content, at=0):
    with path.open("r+b") as file:
        file.seek(at)
        file.write(content)
    os.utime(path, (10**9, 10**9))


def test_a_key_finds_its_job_only_while_the_bytes_of_its_input_are_the_same(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--threads", 1)
    path = Path(rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 256, 256)[1]))
    original = path.read_bytes()
    write_under_the_old_time(path, original)
    job = jobs.output_of(submit(cluster, path, *rasters.LOGITS))
    cluster.ask("watch", job.strip())
    write_under_the_old_time(path, bytes(64), at=20_000)
    assert "another model" in submit(cluster, path, *rasters.LOGITS).stderr
    assert "another model" in submit(cluster, path, *rasters.LOGITS, "--upload").stderr
    fetch = (
        "fetch",
        job.strip(),
        "--cluster",
        cluster.folder,
        "-o",
        tmp_path / "map.tif",
        "--confidence",
        tmp_path / "sure.tif",
    )
    assert "has changed" in jobs.run(*fetch).stderr
    path.unlink()
    path.touch()
    write_under_the_old_time(path, original)
    assert jobs.output_of(submit(cluster, path, *rasters.LOGITS)) == job
    jobs.succeed(*fetch)


def test_an_input_that_is_too_large_to_compare_finds_no_job_once_it_is_in_doubt(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--threads", 1)
    path = Path(rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 32, 32)[1]))
    os.truncate(path, 2 << 30)
    job = jobs.output_of(submit(cluster, path, *rasters.LOGITS))
    assert jobs.output_of(submit(cluster, path, *rasters.LOGITS)) == job
    alone = "label", path, *rasters.LOGITS, "--threads", 1, "--state", tmp_path / "state", "-o", tmp_path / "map.npy"
    jobs.succeed(*alone)
    path.chmod(0o444)
    refusal = submit(cluster, path, *rasters.LOGITS)
    assert refusal.returncode == 2 and f"seamline fetch {job.strip()}" in refusal.stderr
    jobs.succeed(*alone)


def test_an_edit_of_a_huge_input_is_noticed_by_whoever_opens_it_afterwards(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--threads", 1)
    path = Path(rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 256, 256)[1]))
    os.truncate(path, 2 << 30)
    write_under_the_old_time(path, b"")
    job = jobs.output_of(submit(cluster, path, *rasters.LOGITS)).strip()
    cluster.ask("watch", job)
    write_under_the_old_time(path, bytes(64), at=20_000)
    fetch = "fetch", job, "--cluster", cluster.folder, "-o", tmp_path / "map.tif", "--confidence", tmp_path / "sure.tif"
    assert jobs.run(*fetch).returncode != 0, "the edit went unnoticed"
