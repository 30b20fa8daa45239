"""tools/audit.py, which checks samples of a job from outside: it passes true figures and catches doctored ones."""
import json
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
    for name, values in arrays.items():
        zarr.create_array(tmp_path / name, shape=values.shape, dtype="u1", chunks=(len(values), 64, 64))[:] = values
    options = "--scores", "probabilities", "--smoothing", 2, "--guide", tmp_path / "g.zarr", "--tile", 64
    name = calm.ask("label", tmp_path / "p.zarr", *options, "-o", tmp_path / "whole.npy")[0]["job"]
    audit.audit(name, calm.folder, tiles=9, windows=0, seed=1, smoothing=2, guide=tmp_path / "g.zarr")
    assert "9 of 9 tiles hold" in capsys.readouterr().out
    with pytest.raises(check.Broken):
        audit.audit(name, calm.folder, tiles=0, windows=0, seed=1, pixels=[(0, 0)], smoothing=2, guide=tmp_path / "p.zarr")


def test_so_do_those_of_a_survey_with_holes_a_class_tree_and_a_sea(calm, tmp_path, capsys):
    rng = np.random.default_rng(9)
    arrays = {"p.zarr": rng.integers(1, 60, (6, 190, 180)), "g.zarr": rng.integers(1, 256, (3, 190, 180))}
    arrays["p.zarr"][:, 20:130, 10:170] = rng.integers(98, 101, (6, 110, 160)) * np.array([1, 1, 0, 0, 1, 0])[:, None, None]
    for name, values in arrays.items():
        values[:, 125:, 100:] = 0
        attributes = {"_ARRAY_DIMENSIONS": ["band", "y", "x"]}
        zarr.create_array(tmp_path / name, data=values.astype("u1"), zarr_format=2, fill_value=0, attributes=attributes)
    legend = tmp_path / "legend.json"
    legend.write_text(json.dumps({"classes": [{"name": f"class {i}", "group": "ab"[i // 3]} for i in range(6)]}))
    options = "--scores", "probabilities", "--smoothing", 2, "--guide", tmp_path / "g.zarr", "--legend", legend, "--tile", 64
    name = calm.ask("label", tmp_path / "p.zarr", *options, "-o", tmp_path / "whole.npy")[0]["job"]
    job = audit.Job(name, calm.folder, tmp_path, 2, tmp_path / "g.zarr", legend)
    audit.check_tiles(job, 9, random.Random(1))
    assert "9 of 9 tiles hold" in capsys.readouterr().out
    assert sorted(job.sample(8, random.Random(1))) == list(range(8))
    job.labels = lambda window, fetch=job.labels: fetch(window) % 255
    with pytest.raises(check.Broken, match="holes"):
        job.evidence(2, 1)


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


def test_tiles_hold_after_more_rounds_than_their_outputs_list(calm, tmp_path):
    model = scenes.make("layers-t64", 1).write(tmp_path / "model")
    job = finished(calm, tmp_path, model, "--tile", 64, "--upload", "--tolerance", 0.0001, "--max-rounds", 80)
    assert job.status["done"]["best_round"] > 64
    audit.check_tiles(job, 3, random.Random(1))
