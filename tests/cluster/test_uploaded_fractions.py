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


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("rule", [{}, {"bias": 0.5}, {"smoothing": 3}])
@pytest.mark.parametrize("kind", ["logits", "probabilities"])
def test_an_earlier_map_adds_nothing_to_the_confidence(calm, tmp_path, kind, rule):
    rng = np.random.default_rng(0)
    odds = np.uint8(np.maximum(255 * rasters.softmax(rng.normal(0, 2, (3, 70, 90))), 1))
    scores = rasters.write(tmp_path / "scores.tif", np.log(np.float32(odds)) if kind == "logits" else odds)
    pins = np.uint8(np.where(rng.random((1, 70, 90)) < 0.01, 1, 255))
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": "a"}, {"name": "b"}, {"name": "c"} | rule]}))
    job = "label", scores, "--scores", kind, "--legend", tmp_path / "legend.json", "--tile", 48, "--window", "5,7,65x83"
    job += "--previous", rasters.write(tmp_path / "old.tif", 0 * pins), "--change-cost", 3
    job += "--pins", rasters.write(tmp_path / "pins.tif", pins)
    found = []
    for number, where in enumerate([(), ("--cluster", calm.folder, "--upload")]):
        rasters.run(*job, *where, "-o", tmp_path / f"{number}.npy", "--confidence", tmp_path / f"{number}.tif")
        found.append(rasters.read(tmp_path / f"{number}.tif"))
    own = (odds * np.exp([0, 0, rule.get("bias", 0)])[:, None, None])[:, 5:, 7:]
    wanted = np.take_along_axis(own / own.sum(0), np.load(tmp_path / "0.npy")[None], 0)[0]
    assert abs(found[0] - np.where(pins[0, 5:, 7:] == 1, 1, wanted)).max() < 0.001 and np.array_equal(*found)


@pytest.mark.filterwarnings("ignore")
def test_listed_bands_of_a_mosaic_give_the_same_bits_on_a_cluster(calm, tmp_path):
    logits = rasters.speckled(0, 70, 300, 7)[1]
    job = rasters.write_mosaic(tmp_path / "a.vrt", logits, [30], [100]), "--bands", "7,2-4", *rasters.LOGITS, "--tile", 48
    alone = jobs.label(rasters.write(tmp_path / "only.tif", logits[[6, 1, 2, 3]]), *job[3:])
    for upload in ((), ("--upload",)):
        assert (jobs.label(*job, "--cluster", calm.folder, *upload).labels == alone.labels).all()
