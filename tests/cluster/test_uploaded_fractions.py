"""A model with fractions gives one process's bits on a cluster, whether the nodes read it or it is uploaded."""
import json

import numpy as np
import pytest

import jobs
import rasters
from small_models import weights_by_hand, write_grid


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("goal, more", [("label", ()), ("marginals", ()), ("marginals", ("--temperature", 0.1))])
@pytest.mark.parametrize("kind", ["folder", "raster"])
def test_offsets_and_outliers_give_the_same_bits_on_a_cluster(calm, tmp_path, goal, more, kind):
    """M1, M15. At the low temperature the job reads its costs as floats (M35)."""
    rng = np.random.default_rng(0)
    scores = rng.normal(size=(70, 300, 3)).astype("float32")
    scores[30:, 200:] += 500
    scores[5, 5, 0] = -10_000
    options = "--tile", 48, "--max-rounds", 4, *more
    if kind == "folder":
        model = write_grid(tmp_path / "model", scores, rng.random((70, 299)), rng.random((69, 300)))
    else:
        model, options = rasters.write(tmp_path / "logits.tif", scores.transpose(2, 0, 1)), (*options, *rasters.LOGITS)
    alone = jobs.solve(goal, model, *options)
    assert alone.done["bound" if goal == "label" else "log_z_bound"] > 500 * 40 * 100
    for upload in ((), ("--upload",)):
        assert jobs.solve(goal, model, *options, "--cluster", calm.folder, *upload).answer == alone.answer


def test_so_do_learned_weights_with_strong_edges_pins_and_a_window(calm, tmp_path):
    """M35, M50. The tiles, the upload's blocks and the blocks of the features all differ."""
    rng = np.random.default_rng(0)
    (tmp_path / "weights.json").write_text(json.dumps(weights_by_hand(rng.normal(size=(3, 3)), 6)))
    features = rng.normal(size=(3, 90, 200)).astype("float32")
    features[:, 40:50, 60:70] = np.nan
    pins = np.where(rng.random((1, 90, 200)) < 0.01, 1, 255).astype("uint8")
    job = rasters.write(tmp_path / "image.tif", features), "--weights", tmp_path / "weights.json", "--tile", 48, "--max-rounds", 4
    job += "--pins", rasters.write(tmp_path / "pins.tif", pins), "--window", "5,7,80x190"
    alone = jobs.marginals(*job)
    for upload in ((), ("--upload",)):
        assert jobs.marginals(*job, "--cluster", calm.folder, *upload).answer == alone.answer


@pytest.mark.parametrize("tile", [64, 4], ids=["enough to sample its time", "enough to sample its disk"])
def test_an_upload_of_many_tiles_is_estimated_before_it_is_sent_and_then_solved(calm, tmp_path, tile):
    """An estimate samples the tiles of a larger model, and those of an upload are not there yet."""
    jobs.write_mosaic(tmp_path / "model", 264, 264, seed=1)
    job = tmp_path / "model", "--tile", tile, "--max-rounds", 2
    jobs.succeed("label", *job, "--cluster", calm.folder, "--upload", "--dry-run")
    assert jobs.label(*job, "--cluster", calm.folder, "--upload").answer == jobs.label(*job).answer
