"""One process alone: it resumes from --state, keeps to --memory, and opens no socket."""
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import annotated
import jobs

CONFIG = ("--tolerance", 0, "--tile", 16, "--max-rounds", 60)
HEAVY = ("mosaic:1024x1024,seed=3,noise=40", "--tile", 64, "--tolerance", 0, "--max-rounds", 2)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    """Random, with a table that is no metric, so that it runs to the round limit and its tiles keep state."""
    folder, draw = tmp_path_factory.mktemp("model"), np.random.default_rng(5).integers
    np.save(folder / "scores.npy", draw(0, 30, (160, 160, 12), dtype=np.int16))
    np.save(folder / "right.npy", draw(1, 9, (160, 159), dtype=np.int16))
    np.save(folder / "down.npy", draw(1, 9, (159, 160), dtype=np.int16))
    np.save(folder / "penalty.npy", draw(0, 30, (12, 12), dtype=np.int16))
    return folder


def start(*arguments):
    command = jobs.command("label", *arguments, "--json", "--threads", 1)
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def kill_after(process, rounds):
    """Returns every event that it printed, but for those of progress."""
    events = [jobs.next_round(process) for _ in range(rounds)]
    process.kill()
    events += [event for event in jobs.events_of(process.stdout.read()) if event["event"] != "progress"]
    assert process.wait() < 0, "the job was over before the kill"
    return events


def test_a_killed_job_resumes_to_the_same_bits(tmp_path, model):
    expected, state, seen = jobs.label(model, *CONFIG), ("--state", tmp_path / "state"), []
    for _ in range(3):
        seen = kill_after(start(model, "-o", tmp_path / "x.npy", *CONFIG, *state), len(seen) + 3)
        assert seen == expected.rounds[: len(seen)] and not (tmp_path / "x.npy").exists()
    assert jobs.label(model, *CONFIG, *state, "--threads", 3, "--shards", 5).answer == expected.answer


def test_what_was_saved_is_not_computed_again(tmp_path, model):
    def run():
        before = os.times()
        process = jobs.run("label", model, "-o", tmp_path / "x.npy", "--json", *CONFIG, "--state", tmp_path / "state")
        return jobs.Job.read(process, tmp_path / "x.npy").answer, os.times().children_user - before.children_user

    (first, work), (second, work_again) = run(), run()
    assert first == second and work_again < work / 4


def test_a_state_folder_serves_one_job(tmp_path):
    common = ("label", "-o", tmp_path / "x.npy", "--state", tmp_path / "state")
    assert jobs.run(*common, "mosaic:40x40,seed=1").returncode == 0
    for other in (["mosaic:40x40,seed=2"], ["mosaic:40x40,seed=1", "--tile", 16]):
        process = jobs.run(*common, *other)
        assert process.returncode == 2 and "other settings" in process.stderr


@pytest.mark.parametrize("damage", [lambda data: data[: len(data) // 2], lambda data: bytes(len(data))], ids=["torn", "zeroed"])
def test_a_damaged_state_costs_only_time(tmp_path, model, damage):
    state = ("--state", tmp_path / "state")
    kill_after(start(model, "-o", tmp_path / "x.npy", *CONFIG, *state), 10)
    largest = max((tmp_path / "state/files").iterdir(), key=lambda path: path.stat().st_size)
    largest.write_bytes(damage(largest.read_bytes()))
    assert jobs.label(model, *CONFIG, *state).answer == jobs.label(model, *CONFIG).answer


def answer_and_peak(output, *arguments, goal="label"):
    """The peak is in MiB. A child's starts from its parent's, so a small Python starts the program."""
    launcher = "import os, sys; print(os.wait4(os.posix_spawn(sys.argv[1], sys.argv[1:], {}), 0)[2].ru_maxrss, file=sys.stderr)"
    job = jobs.command(goal, *arguments, "--threads", 8, "--json", "-o", output)
    process = subprocess.run([sys.executable, "-S", "-c", launcher, *job], capture_output=True, text=True)
    return jobs.Job.read(process, output).answer, int(process.stderr.split()[-1]) / 1024


def test_the_whole_process_stays_within_its_memory(tmp_path):
    expected, free_peak = answer_and_peak(tmp_path / "x.npy", *HEAVY)
    found, peak = answer_and_peak(tmp_path / "x.npy", *HEAVY, "--memory", "128MiB")
    assert found == expected and peak <= 128 < free_peak


@pytest.mark.parametrize("tile", [32, 256])
def test_so_it_does_with_the_least_memory_that_admits_the_job(tmp_path, tile):
    """K12."""
    arguments = ("mosaic:1024x1024", "--tile", tile, "--max-rounds", 2)
    too_little, enough = 0, 512
    while enough - too_little > 1:
        middle = (too_little + enough) // 2
        is_admitted = jobs.run("label", *arguments, "--threads", 8, "--memory", f"{middle}MiB", "--dry-run").returncode == 0
        too_little, enough = (too_little, middle) if is_admitted else (middle, enough)
    assert answer_and_peak(tmp_path / "x.npy", *arguments, "--memory", f"{enough}MiB")[1] <= enough


def test_so_it_does_for_the_marginals_of_weights_with_many_features(tmp_path):
    """M50. The edges are strong, so the job reads its costs as floats."""
    draw = np.random.default_rng(0)
    truth = np.kron(draw.integers(0, 2, (4, 4), np.uint8), np.ones((8, 8), np.uint8))
    scenes = annotated.write([(np.float32(draw.normal(size=(32, 32, 8)) + truth[..., None]), truth)], tmp_path / "scenes")
    weights = json.loads(jobs.learn(scenes, "--labels", 2, "--windows", 4, "--max-rounds", 1).labels.tobytes())
    (tmp_path / "weights.json").write_text(json.dumps(weights | {"strengths": [5] + [0] * 15}))
    (tmp_path / "image").mkdir()
    np.save(tmp_path / "image/features.npy", draw.integers(0, 2, (1024, 1024, 8), np.uint8))
    arguments = tmp_path / "image", "--weights", tmp_path / "weights.json", "--tile", 1024, "--max-rounds", 1
    assert answer_and_peak(tmp_path / "x.npy", *arguments, "--memory", "450MiB", goal="marginals")[1] <= 450


def test_so_it_does_under_a_wide_limit_when_every_label_is_in_play(tmp_path):
    draw = np.random.default_rng(3).integers
    np.save(tmp_path / "scores.npy", draw(-30, 30, (1024, 1024, 180), dtype=np.int8))
    np.save(tmp_path / "right.npy", draw(100, 200, (1024, 1023), dtype=np.int16))
    np.save(tmp_path / "down.npy", draw(100, 200, (1023, 1024), dtype=np.int16))
    _, peak = answer_and_peak(tmp_path / "x.npy", tmp_path, "--max-rounds", 2, "--memory", "512MiB")
    (tmp_path / "scores.npy").unlink()
    assert 256 < peak <= 512


@pytest.mark.parametrize("side", [256, 512])
def test_a_small_model_fits_where_a_large_one_does(side):
    model = f"mosaic:{side}x{side},seed=1"
    assert jobs.label(model, "--memory", "256MiB").answer == jobs.label(model).answer


def test_it_opens_no_socket(tmp_path, model):
    process = start(model, "-o", tmp_path / "x.npy", *CONFIG)
    process.stdout.readline()
    files = [os.path.realpath(path) for path in Path(f"/proc/{process.pid}/fd").iterdir() if int(path.name) > 2]
    kill_after(process, 0)
    assert files and not [name for name in files if "socket:" in name]


@pytest.mark.parametrize("has_state", [False, True], ids=["scratch", "state"])
def test_a_disk_that_fails_from_the_start_is_told_of(faults, tmp_path, monkeypatch, has_state):
    """R13. The submission itself is what cannot be saved."""
    (disk := tmp_path / "disk").mkdir()
    monkeypatch.setenv("TMPDIR", str(disk))
    faults.add("fail", disk / "files/0" if has_state else disk)
    state = ("--state", disk) if has_state else ()
    process = jobs.run("label", "mosaic:64x64,seed=1", "-o", tmp_path / "x.npy", *state, timeout=40)
    assert process.returncode == 1 and "Input/output error" in process.stderr


def test_learning_can_be_validated_with_a_state(tmp_path):
    """K6. The second run finds the job in its state, and validates again."""
    arguments = ("scenes:2x32x32,labels=3", "--labels", 3, "--max-rounds", 3, "--validate", "scenes:1x32x32,labels=3,seed=2")
    expected = jobs.learn(*arguments).done["validation"]
    for _ in range(2):
        assert jobs.learn(*arguments, "--state", tmp_path / "state").done["validation"] == expected


def test_it_never_waits_for_memory_that_cannot_come(tmp_path):
    """K11. A job is killed before it has saved a round, as the kernel would for want of memory, and is then given less."""
    arguments = ("mosaic:16384x16384", "-o", tmp_path / "x.npy", "--state", tmp_path / "state")
    first = start(*arguments)
    while not any(path.stat().st_size for path in tmp_path.glob("state/files/*.log")):
        assert first.poll() is None
        time.sleep(0.0005)
    kill_after(first, 0)
    process = jobs.run("label", *arguments, "--threads", 1, "--memory", "64MiB", timeout=60)
    assert process.returncode in (1, 3) and "of memory" in process.stderr
