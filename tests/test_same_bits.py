"""Reports, labels and digest depend on the model and the config, and on nothing else."""
import signal
import subprocess
import time

import numpy as np
import pytest

import jobs
import scenes

# Small tiles and no tolerance: many seams, and more rounds than a directive takes to arrive.
CONFIG = ("--tile", 36, "--tolerance", 0, "--max-rounds", 20)
SCENES = ["ties", "ties-many", "hot", "cloud", "strait", "full-table", "truncated-square", "limits-table"]


@pytest.fixture(params=SCENES)
def folder(request, tmp_path):
    return scenes.SQUARES[request.param](np.random.default_rng(2), 85).write(tmp_path)


def test_shards_threads_and_certificate(folder):
    expected = jobs.label(folder, *CONFIG, "--threads", 1, "--shards", 1).answer
    for options in (("--threads", 1, "--shards", 7), ("--threads", 3, "--shards", 2), ("--threads", 8, "--shards", 1000)):
        assert jobs.label(folder, *CONFIG, *options).answer == expected, options
    with_proof = jobs.run("label", folder, *CONFIG, "--json", "-o", folder / "x.npy", "--certificate", folder / "proof.npz")
    assert jobs.Job.read(with_proof, folder / "x.npy").answer == expected


def test_memory_down_to_the_least_that_is_admitted(folder):
    expected = jobs.label(folder, *CONFIG).answer
    for mebibytes in (256, 64, 32, 16, 8, 4, 2, 1):
        process = jobs.run("label", folder, *CONFIG, "--json", "-o", folder / "x.npy", "--memory", f"{mebibytes}MiB")
        if process.returncode == 3:
            assert mebibytes < 256, process.stderr
            return
        assert jobs.Job.read(process, folder / "x.npy").answer == expected, f"{mebibytes} MiB"
    pytest.fail("no budget was too small")


def test_instruction_sets(folder):
    expected = jobs.label(folder, *CONFIG).answer
    for isa in jobs.instruction_sets():
        assert jobs.label(folder, *CONFIG, env={"SEAMLINE_ISA": isa}).answer == expected, isa


def test_a_process_that_is_suspended_again_and_again(tmp_path):
    """As by Ctrl-Z, a closed lid or a starved machine. Every timeout inside it fires, and nothing is wrong."""
    model, config = scenes.make("ties-t64", 1).write(tmp_path), ("--tile", 64, "--max-rounds", 40)
    command = jobs.command("label", model, *config, "--threads", 1, "--json", "-o", tmp_path / "x.npy")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        for pause in [2.5, 6] + [0.6] * 60:
            time.sleep(0.03)
            if process.poll() is not None:
                break
            process.send_signal(signal.SIGSTOP)
            time.sleep(pause)
            process.send_signal(signal.SIGCONT)
        stdout, stderr = process.communicate()
    finished = subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
    assert jobs.Job.read(finished, tmp_path / "x.npy").answer == jobs.label(model, *config).answer


def test_the_instruction_set_is_really_chosen_by_the_variable(tmp_path):
    process = jobs.run("label", "mosaic:8x8,seed=1", "-o", tmp_path / "x.npy", env={"SEAMLINE_ISA": "abacus"})
    assert process.returncode == 2 and "abacus" in process.stderr


@pytest.mark.parametrize("height, width, noise", [(300, 277, None), (131, 97, 24), (1, 701, None)])
def test_a_mosaic_made_on_demand_equals_its_folder(tmp_path, height, width, noise):
    name = jobs.write_mosaic(tmp_path, height, width, 5, noise)
    assert jobs.label(name).answer == jobs.label(tmp_path).answer


def test_the_digest_tells_results_apart():
    assert len({jobs.label(f"mosaic:40x40,seed={seed}").done["digest"] for seed in range(4)}) == 4
