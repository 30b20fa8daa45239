"""`seamline marginals` on grids, against tests/reweighted.py."""
import json

import numpy as np
import pytest
import rasterio

import check
import jobs
import rasters
import reweighted


def write(folder, seed, shape, score=100, cost=100, table=False):
    random, (height, width, labels) = np.random.default_rng(seed), shape
    penalty_max = max(4, cost >> 14) if table else 1
    folder.mkdir(exist_ok=True)
    np.save(folder / "scores.npy", random.integers(-score - 1, score, shape, np.int16, endpoint=True))
    for name, edges in (("right", (height, width - 1)), ("down", (height - 1, width))):
        np.save(folder / f"{name}.npy", random.integers(0, min(cost // penalty_max, 32767), edges, np.int16, endpoint=True))
    if table:
        np.save(folder / "penalty.npy", random.integers(0, penalty_max, (labels, labels), np.int16, endpoint=True))
    return check.Grid(folder)


# The greatest score, the greatest cost of an edge, and the temperature.
CLIMATES = [(100, 100, 50), (100, 400, 50), (3, 3, 1), (100, 100, 1), (1, 1 << 20, 1), (32767, 1 << 20, 1), (32767, 30000, 1e4)]


@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("score, cost, temperature", CLIMATES)
def test_chains_are_exact_whole_or_in_tiles(tmp_path, score, cost, temperature, table):
    grid = write(tmp_path / "row", 1, (1, 150, 19), score, cost, table)
    log_z, marginals = reweighted.exact(grid, temperature)
    (tmp_path / "column").mkdir()
    for name, array in dict(scores=grid.scores, down=grid.right, right=grid.down).items():
        np.save(tmp_path / "column" / f"{name}.npy", array.swapaxes(0, 1).astype(np.int16, order="C"))
    if table:
        np.save(tmp_path / "column/penalty.npy", grid.penalty.astype(np.int16))
    for model, options in (("row", ()), ("row", ("--tile", 7)), ("column", ("--tile", 32))):
        job = jobs.marginals(tmp_path / model, "--temperature", temperature, *options)
        assert job.done["status"] == "converged"
        assert job.labels.shape == ((1, 150, 19) if model == "row" else (150, 1, 19))
        assert abs(job.labels.ravel() - marginals.ravel()).max() < 1e-6
        assert log_z <= job.done["log_z_bound"] < log_z + 1e-3


@pytest.mark.parametrize("table", [False, True])
@pytest.mark.parametrize("score, cost, temperature", CLIMATES)
def test_the_bound_is_never_below_log_z(tmp_path, score, cost, temperature, table):
    log_z, _ = reweighted.exact(write(tmp_path, 2, (4, 30, 3), score, cost, table), temperature)
    for tile in (1, 3, 99):
        job = jobs.marginals(tmp_path, "--temperature", temperature, "--tile", tile, "--max-rounds", 30)
        assert job.done["log_z_bound"] >= log_z
        assert job.labels.min() >= 0 and abs(job.labels.sum(2) - 1).max() < 1e-5


@pytest.mark.parametrize("labels, table, row_share", [(2, False, 0.5), (5, True, 0.5), (20, False, 0.5), (9, True, 0.3)])
def test_grids_match_an_independent_solver_whole_or_in_tiles(tmp_path, labels, table, row_share):
    value, beliefs = reweighted.reweighted(write(tmp_path, 3, (9, 11, labels), table=table), 50, row_share)
    for tile in (99, 4):
        for tolerance, options in ((1e-3, ()), (1e-6, ("--tolerance", 1e-6))):
            job = jobs.marginals(tmp_path, "--temperature", 50, "--tile", tile, "--row-share", row_share, *options)
            assert job.done["status"] == "converged" and job.done["disagreement"] <= tolerance
            assert abs(job.labels - beliefs).max() < 2 * tolerance
            assert value - 1e-8 <= job.done["log_z_bound"] < value + 20 * tolerance


def test_strong_edges_over_weak_scores_do_not_swing_between_tiles(tmp_path):
    write(tmp_path, 4, (32, 32, 4), score=15)
    for name in ("right", "down"):
        np.save(tmp_path / f"{name}.npy", np.full_like(np.load(tmp_path / f"{name}.npy"), 100))
    whole, split = (jobs.marginals(tmp_path, "--temperature", 10, "--tile", tile) for tile in (99, 8))
    assert whole.done["status"] == split.done["status"] == "converged"
    assert abs(whole.labels - split.labels).max() < 0.03


def test_a_model_with_fractions_has_its_temperature_in_its_own_units(tmp_path):
    grid = write(tmp_path, 5, (1, 20, 4))
    log_z, marginals = reweighted.exact(grid, 32)
    for name, array in dict(scores=grid.scores, right=grid.right, down=grid.down).items():
        np.save(tmp_path / f"{name}.npy", (np.array(array) / 64).astype(np.float32))
    job = jobs.marginals(tmp_path, "--temperature", 0.5)
    assert abs(job.labels - marginals).max() < 1e-6 and abs(job.done["log_z_bound"] - log_z) < 1e-6


def test_a_model_with_fractions_takes_the_highest_temperature(tmp_path):
    """H72."""
    grid = write(tmp_path, 5, (3, 20, 4))
    for name, array in dict(scores=grid.scores, right=grid.right, down=grid.down).items():
        np.save(tmp_path / f"{name}.npy", (np.array(array) / 7).astype(np.float32))
    job = jobs.marginals(tmp_path, "--temperature", 1e100)
    assert abs(job.labels - 0.25).max() < 1e-6 and 0 <= job.done["log_z_bound"] - 60 * np.log(4) < 1e-3


@pytest.mark.parametrize("labels, table, temperature", [(5, False, 50), (37, False, 50), (11, True, 50), (37, False, 1), (6, True, 2)])
def test_the_same_bits_for_any_shards_threads_memory_and_instructions(tmp_path, labels, table, temperature):
    write(tmp_path, 6, (50, 61, labels), table=table)
    config = ("--temperature", temperature, "--tile", 16, "--max-rounds", 20)
    expected = jobs.marginals(tmp_path, *config, "--threads", 1, "--shards", 1).answer
    for options in (("--threads", 3, "--shards", 7), ("--threads", 2, "--shards", 1000), ("--memory", "128MiB")):
        assert jobs.marginals(tmp_path, *config, *options).answer == expected, options
    for isa in jobs.instruction_sets():
        assert jobs.marginals(tmp_path, *config, env={"SEAMLINE_ISA": isa}).answer == expected, isa


@pytest.mark.parametrize("temperature, rounds", [(50, 1), (200, 3), (1, 3), (50, 1000)])
def test_180_classes_take_at_most_120_bytes_a_cut_edge_a_round(temperature, rounds):
    job = jobs.marginals("mosaic:64x64,seed=3", "--temperature", temperature, "--tile", 32, "--max-rounds", rounds)
    stats = job.done["stats"]
    assert job.labels.shape == (64, 64, 180) and stats["cut_edges"] == 128
    assert 0 < stats["border_bytes"] <= 120 * stats["cut_edges"] * job.done["round"]
    if rounds == 1000:
        whole = jobs.marginals("mosaic:64x64,seed=3", "--temperature", temperature, "--tile", 64)
        assert job.done["status"] == "converged" and abs(job.labels - whole.labels).max() < 0.01


def test_tiles_with_a_margin_find_the_same_beliefs_in_a_few_rounds_and_bytes():
    model = "mosaic:80x130,seed=3", "--temperature", 50
    slow, fast = jobs.marginals(*model, "--tile", 48), jobs.marginals(*model, "--tile", 64, "--threads", 3, "--shards", 4)
    assert fast.done["status"] == "converged" and 4 * fast.done["round"] < slow.done["round"]
    assert abs(fast.labels - slow.labels).max() < 0.005
    assert abs(fast.done["log_z_bound"] - slow.done["log_z_bound"]) < 0.001 * 80 * 130
    assert fast.done["stats"]["border_bytes"] <= 120 * fast.done["stats"]["cut_edges"] * fast.done["round"]
    assert jobs.marginals(*model, "--tile", 64, "--threads", 1, "--shards", 1).answer == fast.answer


@pytest.mark.parametrize("tile", [16, 64])
def test_the_likeliest_classes_can_be_written_alone_with_their_codes(tmp_path, tile):
    logits = np.random.default_rng(0).normal(0, 2, (5, 40, 70)).astype(np.float32)
    logits[:, 3:9, 4:20] = np.nan
    codes = np.array([11, 300, 7, 42, 90])
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": f"c{c}", "value": int(c)} for c in codes]}))
    model = rasters.write(tmp_path / "in.tif", logits), "--scores", "logits", "--smoothing", 0.5, "--tile", tile
    model = *model, "--legend", tmp_path / "legend.json", "--trust-input"
    whole, top = jobs.marginals(*model).labels, jobs.marginals(*model, "--top", 2).labels
    has_data, order = ~np.isnan(logits[0]), np.argsort(-whole, axis=2, kind="stable")[..., :2]
    assert np.array_equal(top[has_data], np.dstack([codes[order], np.take_along_axis(whole, order, 2)])[has_data])
    assert np.isnan(top[~has_data]).all()
    jobs.succeed("marginals", *model, "--top", 2, "-o", tmp_path / "top.tif", "--confidence", tmp_path / "sure.tif")
    with rasterio.open(tmp_path / "top.tif") as file, rasterio.open(tmp_path / "sure.tif") as sure:
        assert file.descriptions == ("class 1", "class 2", "probability 1", "probability 2")
        assert np.array_equal(np.dstack(file.read()), top, equal_nan=True)
        assert np.array_equal(sure.read(1), top[..., 2], equal_nan=True)


@pytest.mark.parametrize(
    "options, word",
    [
        *((("--temperature", value), "temperature") for value in ("0", "-1", "nan", "inf", "1e-200", "hot")),
        (("--tolerance", "nan"), "tolerance"),
        (("--row-share", "1"), "share"),
        (("--max-rounds", "0"), "max-rounds"),
        (("--tile", "0"), "tile"),
        (("--top", "0"), "top"),
        (("--top", "4"), "top"),
    ],
)
def test_bad_settings(tmp_path, options, word):
    write(tmp_path, 7, (3, 3, 3))
    process = jobs.run("marginals", tmp_path, "-o", tmp_path / "out.npy", "--json", *options)
    assert (process.returncode, process.stdout) == (2, "") and word in process.stderr
    assert not (tmp_path / "out.npy").exists()


def test_bad_files(tmp_path):
    grid = write(tmp_path, 7, (3, 3, 3))
    process = jobs.run("marginals", tmp_path, "-o", tmp_path / "out.txt")
    assert process.returncode == 2 and ".npy" in process.stderr
    np.save(tmp_path / "right.npy", (-1 - grid.right).astype(np.int16))
    process = jobs.run("marginals", tmp_path, "-o", tmp_path / "out.npy")
    assert process.returncode == 2 and "right.npy" in process.stderr
    assert not list(tmp_path.glob("out.*"))
