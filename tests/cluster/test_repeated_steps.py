"""A step is known by what its outputs' logs have committed, and a writer's place is that of its beginning."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import jobs
import rasters
import rig
from bucket import error
from scripts import YEARS, Team, complete, held_up


def team_at(tmp_path, name):
    (tmp_path / "maps").mkdir()
    return Team(tmp_path, tmp_path / "maps", name)


@pytest.mark.parametrize("moved", YEARS)
def test_a_repeat_undoes_no_correction_whichever_date_has_been_moved_away(tmp_path, moved):
    team = team_at(tmp_path, "{date}.tif")
    label = *team.model(YEARS), "-o", team.out
    jobs.succeed(*label, "--state", tmp_path / "first")
    jobs.succeed(*label, "--update", *team.correct())
    (tmp_path / f"maps/{moved}.tif").rename(tmp_path / "delivered.tif")
    assert "would undo the updates" in rasters.refusal(*label, "--state", tmp_path / "first")
    assert team.is_corrected(set(YEARS) - {moved})


@pytest.mark.parametrize("door", [(), ("--detach",)])
def test_a_repeat_is_known_although_the_cluster_does_not_list_its_job(up, tmp_path, door):
    team, cluster = team_at(tmp_path, "map.tif"), up(1, "--allow-write", tmp_path)
    label = *team.model(YEARS), "-o", team.out, *door
    first, second = (*label, "--key", "first"), (*label, "--key", "second", "--update", *team.correct())
    for words in first, second, (*label, "--update", *team.correct()):
        jobs.output_of(complete((*words, "--cluster", cluster.folder)))
    expected, another = team.state(YEARS), ("--cluster", up(1, "--allow-write", tmp_path).folder)
    jobs.output_of(complete((*first, *another)))
    assert "would undo corrections" in complete((*second, *another)).stderr
    assert team.state(YEARS) == expected


def test_an_update_that_is_repeated_on_another_cluster_replaces_no_later_map(up, tmp_path):
    team = team_at(tmp_path, "map.tif")
    first, second, third = ((*team.model([year]), "-o", team.out) for year in (2022, 2023, 2024))
    step = *second, "--update", "--key", "second", "--cluster"
    for words in first, (*step, up(1).folder), (*third, "--update"):
        jobs.succeed(*words)
    latest = rasters.read(team.out)
    assert "replace a later map" in rasters.refusal(*step, up(1).folder)
    np.testing.assert_array_equal(rasters.read(team.out), latest)


def test_a_script_can_be_repeated_after_a_restore_has_been_taken_back(tmp_path):
    team = team_at(tmp_path, "map.tif")
    label = *team.model(YEARS), "-o", team.out, "--threads", 1
    first = *label, "--state", tmp_path / "first"
    fix = *label, "--update", *team.correct(), "--state", tmp_path / "fix"
    for words in first, fix, ("versions", team.out, "--restore", 1):
        jobs.succeed(*words)
    assert "an earlier map has been put back" in rasters.refusal(*fix)
    for words in ("versions", team.out, "--restore", 2), first, fix:
        jobs.succeed(*words)
    assert team.is_corrected(YEARS)


def test_a_fetch_knows_an_answer_that_was_committed_without_its_step(tmp_path):
    """So 0.6.0 has committed all of them."""
    team, state = team_at(tmp_path, "map.tif"), ("--state", tmp_path / "state")
    label = *team.model(YEARS), "-o", team.out, "--threads", 1
    jobs.succeed(*label, *state)
    without_steps = lambda fields: {key: value for key, value in fields.items() if key not in ("step", "answers")}
    for path in (tmp_path / "maps/.seamline/map.tif/log").iterdir():
        record = json.loads(path.read_text(), object_hook=without_steps)
        path.unlink()
        path.write_text(json.dumps(record))
    jobs.succeed(*label, "--update", *team.correct())
    assert "--overwrite" in rasters.refusal("fetch", *state, "-o", team.out) and team.is_corrected(YEARS)


def test_a_log_remembers_its_first_answers_after_any_number_of_updates(tmp_path):
    team = team_at(tmp_path, "map.npy")
    label = *team.model(YEARS), "-o", team.out, "--threads", 1
    steps = [
        (*label, "--state", tmp_path / "first"),
        (*label, "--update", *team.correct(), "--state", tmp_path / "next"),
    ]
    for words in steps + [(*label, "--update", *team.correct())] * 130:
        jobs.succeed(*words)
    for words in steps:
        jobs.succeed(*words)
    assert rasters.run("versions", team.out)["version"] == "132"


def test_a_log_whose_records_list_no_answers_still_knows_them(tmp_path):
    """So 0.6.0 leaves a log, also when it has only added to one."""
    team = team_at(tmp_path, "map.tif")
    label = *team.model(YEARS), "-o", team.out
    jobs.succeed(*label, "--state", tmp_path / "first")
    jobs.succeed(*label, *team.correct())
    for path in (tmp_path / "maps/.seamline/map.tif/log").iterdir():
        record = json.loads(path.read_text())
        record["state"].pop("answers", None)
        path.unlink()
        path.write_text(json.dumps(record))
    for _ in range(2):
        jobs.succeed(*label, "--state", tmp_path / "first")
        assert team.is_corrected(YEARS)
        jobs.succeed(*label, "--update", *team.correct())


def test_a_fetch_undoes_the_updates_of_its_own_answer_only_when_told_to(tmp_path):
    team, state = team_at(tmp_path, "map.tif"), ("--state", tmp_path / "state")
    jobs.succeed(*team.model(YEARS), *state, "-o", tmp_path / "aside.tif")
    fetch = "fetch", *state, "-o", team.out
    update = *team.model(YEARS), "-o", team.out, "--update", *team.correct(), "--state", tmp_path / "fix"
    for words in fetch, fetch, update:
        jobs.succeed(*words)
    assert "--overwrite" in rasters.refusal(*fetch) and team.is_corrected(YEARS)
    jobs.succeed(*fetch, "--overwrite")
    assert "an earlier map has been put back" in rasters.refusal(*update) and not team.is_corrected(YEARS)


def test_an_update_of_another_place_is_no_repeat(tmp_path):
    scores = np.random.default_rng(1).normal(size=(3, 40, 1500)).astype(np.float32)
    label = (
        "label",
        rasters.write(tmp_path / "scores.tif", scores),
        *rasters.LOGITS,
        "--tile",
        64,
        "-o",
        tmp_path / "map.tif",
    )
    jobs.succeed(*label)
    scores[:, :, 100:150], scores[:, :, 1300:1350] = scores[:, :, 200:250], scores[:, :, 300:350]
    rasters.write(tmp_path / "scores.tif", scores)
    west, east = (("--changed", f"0,{left},40x50") for left in (100, 1300))
    update = *label, "--update", "--state", tmp_path / "state"
    first = rasters.run(*update, *west)
    for others in east, (*west, *east), ():
        assert "other settings" in rasters.refusal(*update, *others)
    jobs.succeed(*label, "--update", *east)
    assert rasters.run(*update, *west)["digest"] == first["digest"]
    assert rasters.run("versions", tmp_path / "map.tif")["version"] == "3"


def test_a_repeated_validation_leaves_later_weights_alone(tmp_path):
    for seed, folder in enumerate(("scenes", "held")):
        (scene := tmp_path / folder / "a").mkdir(parents=True)
        for name, values in zip(("annotations", "features"), rasters.speckled(seed, 32, 32, 3, 8)):
            rasters.write(scene / f"{name}.tif", values)
    learn = "learn", tmp_path / "scenes", "--labels", 3, "-o", tmp_path / "weights.json"
    step = *learn, "--max-rounds", 2, "--validate", tmp_path / "held", "--state", tmp_path / "state"
    first = rasters.run(*step)
    jobs.succeed(*learn, "--max-rounds", 4)
    later = (tmp_path / "weights.json").read_bytes()
    assert rasters.run(*step)["validation"] == first["validation"]
    assert (tmp_path / "weights.json").read_bytes() == later


def test_a_request_finds_its_job_after_its_input_has_been_deleted(up, tmp_path):
    cluster, team = up(1), team_at(tmp_path, "map.tif")
    body = {"key": "night", "model": str(team.work / "2024.tif"), "reading": {"scores": "logits"}}
    post = lambda **other: json.loads(cluster.call(cluster.addresses()[0], "POST", "jobs", body | other)[1]).get("job")
    cluster.ask("watch", job := post())
    (team.work / "2024.tif").unlink()
    assert (post(), post(model=str(team.work / "absent.tif")), post(config={"tile": 16})) == (job, None, None)


def test_a_repeat_confirms_its_job_only_once_the_store_has_the_upload(folders, bucket, tmp_path, endless):
    cluster = folders().up("--nodes", 1, "--threads", 1, "--store", "s3://bucket/state", roots=())
    is_upload = lambda request: request.command == "PUT" and "/uploads/" in request.key
    bucket.meddle = lambda request: error(503, "SlowDown") if is_upload(request) else None
    command = jobs.command(
        "label", *endless, "--patience", 1000, "--key", "night", "--detach", "--cluster", cluster.folder
    )
    with subprocess.Popen(command) as first:
        rig.until(cluster.jobs, "the job to be taken")
        first.terminate()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as repeat:
        is_waiting = any("not in the store yet" in line or "still working" in line for line in repeat.stderr)
        bucket.meddle = lambda request: None
        repeat.communicate(timeout=rig.HANG_SECONDS)
    assert is_waiting and repeat.returncode == 0


@pytest.mark.parametrize("name", ["{date}.tif", "{date}/map.tif"])
@pytest.mark.parametrize("is_the_first", [True, False])
def test_a_fetch_of_a_series_replaces_only_what_was_there_when_it_began(up, tmp_path, name, is_the_first):
    team, cluster = team_at(tmp_path, name), up(1)
    jobs.output_of(complete((*team.model(YEARS), "--cluster", cluster.folder, "--key", "early", "--detach")))
    fetch = "fetch", "early", "--cluster", cluster.folder, "-o", team.out
    if not is_the_first:
        jobs.succeed(*fetch)
    with held_up(cluster, fetch) as earlier:
        jobs.succeed(*team.model(YEARS), *team.correct(), "-o", team.out)
    assert earlier.returncode == 1 and team.is_corrected(YEARS)
    jobs.succeed(*fetch)
    assert not team.is_corrected(YEARS)


@pytest.mark.parametrize("has_keys", [True, False])
def test_a_slow_submission_replaces_no_later_map_in_a_store(up, tmp_path, real_s3, monkeypatch, has_keys):
    for variable, value in real_s3.env().items():
        monkeypatch.setenv(variable, value)
    team, cluster = Team(tmp_path, real_s3.url, "map.tif", real_s3), up(1, "--allow-write", real_s3.url)
    label = *team.model(YEARS), "-o", team.out
    detach = *label, "--cluster", cluster.folder, "--detach"
    env = {} if has_keys else {"AWS_SECRET_ACCESS_KEY": "wrong"}
    jobs.succeed(*label, *team.correct())
    with held_up(cluster, detach, env) as earlier:
        time.sleep(1)
    assert earlier.returncode == 0 and not team.is_corrected(YEARS)
    with held_up(cluster, detach, env) as earlier:
        time.sleep(1)
        jobs.succeed(*label, *team.correct())
    assert earlier.returncode == 1 and team.is_corrected(YEARS)


def test_a_request_that_waits_for_another_node_replaces_no_later_map(up, tmp_path, their_etcd):
    team = team_at(tmp_path, "map.tif")
    cluster = up(2, "--allow-write", tmp_path / "maps", "--etcd", ",".join(their_etcd.urls))
    address, others = cluster.nodes()[cluster.leader()]["address"], cluster.workers()
    body = {
        "key": "early",
        "model": str(tmp_path / "2024.tif"),
        "reading": {"scores": "logits"},
        "output": {"path": team.out},
    }
    cluster.freeze(*others)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(cluster.call, address, "POST", "jobs", body)
        rig.until(lambda: any(team.folder.iterdir()) or answer.done(), "the file that the other node is asked about")
        jobs.succeed(*team.model(YEARS), *team.correct(), "-o", team.out)
        cluster.thaw(*others)
        answer.result()
    jobs.run("watch", "early", "--cluster", cluster.folder)
    assert team.is_corrected(YEARS)
