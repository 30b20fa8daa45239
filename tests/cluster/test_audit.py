"""tools/audit.py, which checks samples of a job from outside: it passes true figures and catches doctored ones."""
import random

import numpy as np
import pytest
import zarr

import audit
import check
import jobs
import rig
import scenes

# Sixteen tiles, of which those at the right and the bottom are cut short.
MOSAIC = "mosaic:230x200,seed=4,top=900,left=70", "--tile", 64


def finished(cluster, scratch, *arguments):
    name = cluster.ask("label", *arguments, "-o", scratch / "whole.npy")[0]["job"]
    return audit.Job(name, cluster.folder, scratch)


@pytest.fixture(scope="module")
def job(calm, tmp_path_factory):
    return finished(calm, tmp_path_factory.mktemp("audit"), *MOSAIC)


def refusal(job, *options):
    process = jobs.run("audit", job.name, "--cluster", job.cluster, "-o", job.scratch / "refused.npz", *options)
    assert not (job.scratch / "refused.npz").exists()
    return process.returncode, process.stderr


def test_an_audit_never_replaces_the_model_that_it_reads(calm, tmp_path):
    """F52."""
    jobs.succeed("export", "mosaic:20x20", "-o", tmp_path / "model")
    job, victim = finished(calm, tmp_path, tmp_path / "model"), tmp_path / "model/scores.npy"
    before = victim.read_bytes()
    process = jobs.run("audit", job.name, "--cluster", job.cluster, "--model", victim.parent, "--at", "0,0", "-o", victim)
    assert victim.read_bytes() == before and "part of the model" in process.stderr


def test_the_tiles_of_a_mosaic_hold_and_add_up_to_the_report(job, capsys):
    audit.audit(job.name, job.cluster, tiles=16, windows=20, seed=1)
    assert "16 of 16 tiles hold" in capsys.readouterr().out


@pytest.mark.parametrize("rounds", [1, 4])
def test_so_do_those_of_a_table_whose_tiles_never_sleep(calm, tmp_path, rounds):
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 41, seed=3)
    job = finished(calm, tmp_path, model, "--tile", 8, "--tolerance", 0, "--max-rounds", rounds, "--upload")
    audit.check_tiles(job, 36, random.Random(1))


def test_so_do_those_of_byte_probabilities_with_a_guide_and_a_cloud(calm, tmp_path, capsys):
    rng = np.random.default_rng(8)
    arrays = {"p.zarr": rng.integers(0, 256, (5, 150, 140)) * (rng.random((5, 150, 140)) < 0.7), "g.zarr": rng.integers(0, 256, (3, 150, 140))}
    arrays["p.zarr"][:, 30:120, 30:120] = 50
    arrays["p.zarr"][:, ~arrays["p.zarr"].any(0)] = 1  # A pixel without any chance is a hole, which the audit does not know.
    for name, values in arrays.items():
        zarr.create_array(tmp_path / name, shape=values.shape, dtype="u1", chunks=(len(values), 64, 64))[:] = values
    options = "--scores", "probabilities", "--smoothing", 2, "--guide", tmp_path / "g.zarr", "--tile", 64
    name = calm.ask("label", tmp_path / "p.zarr", *options, "-o", tmp_path / "whole.npy")[0]["job"]
    audit.audit(name, calm.folder, tiles=9, windows=0, seed=1, smoothing=2, guide=tmp_path / "g.zarr")
    assert "9 of 9 tiles hold" in capsys.readouterr().out
    with pytest.raises(check.Broken):
        audit.audit(name, calm.folder, tiles=0, windows=0, seed=1, pixels=[(0, 0)], smoothing=2, guide=tmp_path / "p.zarr")


def test_doctored_figures_are_caught(job):
    claim, grid, labels, multipliers = job.evidence(1, 1)
    proved = audit.check_tile(claim, grid, labels, multipliers)[2]
    for lie in ({"ceiling": claim["ceiling"] + 1}, {"score": claim["score"] + 1}, {"bound": proved - 1}):
        with pytest.raises(check.Broken, match=f"committed the {next(iter(lie))}"):
            audit.check_tile(claim | lie, grid, labels, multipliers)
    # The last of these pixels lies beyond the tile, across a seam that the tile answers for.
    for pixel in ((1, 1), (30, 64), (65, 30)):
        other = labels.copy()
        other[pixel] = labels[pixel[0] - 1, pixel[1]] + (labels[pixel] == labels[pixel[0] - 1, pixel[1]])
        with pytest.raises(check.Broken, match="committed the score"):
            audit.check_tile(claim, grid, other, multipliers)
    for name in ("right", "down"):
        with pytest.raises(check.Broken, match="prove only"):
            audit.check_tile(claim, grid, labels, multipliers | {name: np.zeros_like(multipliers[name])})


def test_a_report_that_is_not_the_sum_of_the_tiles_is_caught(calm, tmp_path):
    job = finished(calm, tmp_path, "mosaic:40x40,seed=2", "--tile", 20, "--max-rounds", 1)
    done = job.status["done"]
    for key in ("score", "bound"):
        job.status["done"] = done | {key: done[key] - 1}
        with pytest.raises(check.Broken, match=f"{key}s add up"):
            audit.check_tiles(job, 4, random.Random(1))


def test_seams_do_not_show_until_they_are_doctored(calm, tmp_path, capsys):
    job = finished(calm, tmp_path, "mosaic:400x400,seed=5", "--tile", 32, "--max-rounds", 8, "--shards", 8)
    audit.check_seams(job, 60, random.Random(1))
    told = capsys.readouterr().out
    assert "30 windows inside a shard" in told and "30 windows between shards" in told

    def doctored(window, fetch=job.labels):
        labels = fetch(window)
        labels[16, ::3] = labels[::3, 16] = 179
        return labels

    job.labels = doctored
    with pytest.raises(check.Broken, match="wrong pixels between shards, false borders between shards"):
        audit.check_seams(job, 60, random.Random(1))


def test_another_model_does_not_replay(job):
    code, why = refusal(job, "--at", "70,70", "--model", MOSAIC[0].replace("seed=4", "seed=5"))
    assert code == 1 and "not the one that a replay gives" in why
    assert refusal(job, "--at", "70,70", "--model", "mosaic:9x9")[0] == refusal(job, "--at", "230,0")[0] == 2


def test_the_tiles_of_a_blank_hold_after_their_many_rounds(calm, tmp_path):
    model = scenes.make("lake-wins-t64", 1).write(tmp_path / "model")
    audit.check_tiles(finished(calm, tmp_path, model, "--tile", 64, "--upload"), 12, random.Random(1))


def test_tiles_that_were_directed_by_the_controller_hold(calm, tmp_path):
    """The flat area is told what the ordinary ground has left over, and this bay's gap stays open for long after that."""
    model = scenes.make("bay-wins-t64", 1).write(tmp_path / "model")
    job = finished(calm, tmp_path, model, "--tile", 64, "--upload")
    assert job.status["done"]["best_round"] > 32
    audit.check_tiles(job, 24, random.Random(1))
