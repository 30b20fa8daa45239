"""Seeded weeks of nights. A scorer that knows only GDAL and the true ground says what each must report, and publish."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import rasterio.features
import shapely

import seamline
from seamline._review import Review

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]

UTM, CORNER = "EPSG:32633", rasterio.Affine(10, 0, 500_000, 0, -10, 4_100_000)
NAMES = np.array(["water", "forest", "house"])
HEIGHT, WIDTH, PARCEL = 48, 160, 16
TRAINED, HELD, UNSEEN = slice(32, 64), slice(64, 96), slice(96, 128)
MIN_IOU, MAX_CHANGE = 0.75, 0.1


def write(path, bands, transform=CORNER, crs=UTM, names=(), **options):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    with rasterio.open(path, "w", "GTiff", width, height, count, crs, transform, bands.dtype, **options) as file:
        file.write(bands)
        file.update_tags(**{f"CLASS_{code}": name for code, name in enumerate(names)})
    return Path(path)


def write_layer(path, shapes, names, **options):
    fields = [np.array(names, object)], ["kind"]
    pyogrio.raw.write(path, shapely.to_wkb(shapes), *fields, geometry_type="Polygon", crs=UTM, **options)


def columns(part):
    return np.isin(np.indices((HEIGHT, WIDTH))[1], np.arange(WIDTH)[part])


def on_the_ground(path):
    """For each 5 m of the world, the map's class, "" for no label, or "-" beyond its grid. And how many a pixel covers."""
    with rasterio.open(path) as file:
        names = np.array([file.tags().get(f"CLASS_{code}", "") for code in range(256)])[file.read(1)]
        step = round(file.res[0] / 5)
        left, top = (round(2 * it) for it in ~CORNER @ (file.transform.c, file.transform.f))
    fine, world = names.repeat(step, 0).repeat(step, 1), np.full((2 * HEIGHT, 2 * WIDTH), "-", names.dtype)
    world[top : top + len(fine), left : left + fine.shape[1]] = fine
    return world, step * step


def scores_of(names, truth):
    ious = [((names == it) & (truth == it)).sum() / ((names == it) | (truth == it)).sum() for it in np.unique(truth)]
    return {"accuracy": (names == truth).mean(), "mean_iou": np.mean(ious)}


class Team:
    """Its product has a band that is no class. Houses are 0.25 ha, so a minimum area can remove them all."""

    def __init__(self, seed):
        self.random = np.random.default_rng(seed)
        self.truth = (np.indices((HEIGHT, WIDTH)) // PARCEL).sum(0) % 2
        self.truth[(np.isin(np.indices((HEIGHT, WIDTH)) % PARCEL, range(5, 10))).all(0)] = 2
        noise = self.random.normal(size=(3, HEIGHT, WIDTH))
        self.logits = np.float32(2.5 * (self.truth == np.arange(3)[:, None, None]) + noise)
        self.left, self.right, self.order, self.last = 24, 128, [0, 1, 2], None
        self.drawn = columns(TRAINED)

    def annotate(self, path, is_drawn):
        traced = list(rasterio.features.shapes(np.uint8(self.truth), is_drawn, transform=CORNER))
        Path(path).unlink(missing_ok=True)
        write_layer(path, [shapely.box(*CORNER @ (0, 9), *CORNER @ (WIDTH, 0))], ["water"], layer="draft")
        shapes = [shapely.geometry.shape(shape) for shape, _ in traced]
        write_layer(path, shapes, [NAMES[int(code)] for _, code in traced], layer="checked")

    def run(self, reading="", labeling="", is_spoilt=False, held_out="held.gpkg"):
        logits = np.where(is_spoilt & columns(UNSEEN), self.logits[[1, 0, 2]], self.logits)
        product = np.concatenate([logits.max(0)[None], logits])[:, :, self.left : self.right]
        write("mosaic.tif", product, CORNER @ rasterio.Affine.translation(self.left, 0))
        Path("legend.json").write_text(json.dumps({"classes": [{"name": NAMES[it]} for it in self.order]}))
        self.annotate("train.gpkg", self.drawn)
        self.annotate("held.gpkg", columns(HELD))
        reading += " --bands " + ",".join(str(it + 2) for it in self.order)
        for_learn, for_label = [(reading, ""), ("", reading), (reading, reading)][self.random.integers(3)]
        words = f"nightly nights --train train.gpkg --held-out {held_out} --mosaic mosaic.tif --legend legend.json"
        words += f" --scores logits --min-iou {MIN_IOU} --max-change {MAX_CHANGE}"
        flags = [f"--learn-flags={for_learn} --threads 2", f"--label-flags={for_label} {labeling} --threads 2"]
        flags += ["--vector-flags=--field kind --layer checked"]
        return subprocess.run(
            [sys.executable, "-m", "seamline", *words.split(), *flags], capture_output=True, text=True
        )

    def night(self, **how):
        """Checks all that it reports, and gives whether it was published."""
        done = self.run(**how)
        tonight = max(Path("nights").glob("*Z"))
        assert (tonight / "map.tif").exists(), done.stderr
        report, (names, cells) = json.loads((tonight / "report.json").read_text()), on_the_ground(tonight / "map.tif")
        fine = (NAMES[self.truth], NAMES[self.logits.argmax(0)], columns(HELD))
        truth, network, is_held = (it.repeat(2, 0).repeat(2, 1) for it in fine)
        is_held &= np.isin(names, NAMES)
        ours, theirs = scores_of(names[is_held], truth[is_held]), report["held_out"]["network"]
        assert {key: report["held_out"][report["kept"]][key] for key in ours} == pytest.approx(ours)
        if cells == 4:
            assert {key: theirs[key] for key in ours} == pytest.approx(scores_of(network[is_held], truth[is_held]))
        is_good = ours["mean_iou"] >= MIN_IOU and all(ours[key] >= theirs[key] for key in ours)
        if is_good and self.last is not None:
            had_label, has_label = np.isin(self.last, NAMES), np.isin(names, NAMES)
            is_labeled = had_label | (has_label & (self.last != "-"))
            changed = (is_labeled & (names != self.last)).sum()
            # Coarser pixels than the earlier map's take the nearest of those.
            assert report["changes"]["pixels"] == pytest.approx(changed / cells, abs=40 * (cells > self.last_cells))
            assert changed / is_labeled.sum() <= report["changes"]["share"] + 0.01
            is_good = report["changes"]["share"] <= MAX_CHANGE
        assert (done.returncode, os.readlink("nights/current") == tonight.name) == (not is_good, is_good), done.stderr
        if is_good:
            self.last, self.last_cells = names, cells
        return is_good


def the_mosaic_grows_and_is_corrected(team):
    team.left -= team.random.integers(1, 24)
    team.drawn = team.drawn & (np.arange(HEIGHT)[:, None] >= 8) | columns(slice(24, 32))
    assert team.night()


def a_bad_flight_comes_with_a_new_column(team):
    team.right += 1
    assert not team.night(is_spoilt=True)


def the_legend_is_sorted_anew(team):
    team.order = np.roll(team.order, team.random.integers(1, 3)).tolist()
    assert team.night()


def the_houses_are_merged_away(team):
    assert not team.night(labeling="--min-area 0.5ha")


def the_pixels_get_finer(team):
    write("grid.tif", np.zeros((1, 2 * HEIGHT, 2 * WIDTH), np.uint8), CORNER @ rasterio.Affine.scale(0.5))
    own = rasterio.windows.Window(2 * team.left, 0, 2 * (team.right - team.left), 2 * HEIGHT)
    with rasterio.open("grid.tif") as file:
        write("like.tif", file.read(window=own), file.window_transform(own))
    write("held.tiff", np.uint8(np.where(columns(HELD), np.argsort(team.order)[team.truth], 255))[None], nodata=255)
    reading = team.random.choice(["--like like.tif", f"--crs {UTM} --resolution 5"])
    assert team.night(reading=reading, held_out="held.tiff")


def most_of_the_map_is_left_out(team):
    write_layer("county.gpkg", [shapely.box(*CORNER @ (32, HEIGHT), *CORNER @ (80, 0))], ["all"])
    assert not team.night(labeling=team.random.choice(["--aoi county.gpkg", f"--window 0,0,{HEIGHT}x{80 - team.left}"]))


DAYS = [
    the_mosaic_grows_and_is_corrected,
    a_bad_flight_comes_with_a_new_column,
    the_legend_is_sorted_anew,
    the_houses_are_merged_away,
    the_pixels_get_finer,
    most_of_the_map_is_left_out,
]


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TEST_BATCHES", "1"))))
def test_each_night_reports_and_is_judged_by_the_map_that_it_made(seed):
    team = Team(seed)
    assert team.night()
    for day in team.random.permutation(DAYS):
        day(team)


def test_a_night_that_cannot_compare_keeps_its_limit_by_failing():
    team = Team(0)
    far = CORNER @ rasterio.Affine.translation(5000, 0)
    write("nights/first/map.tif", np.zeros((1, HEIGHT, WIDTH), np.uint8), far)
    Path("nights/current").symlink_to("first")
    seamline.learn("scenes:1x32x32,labels=2", "nights/first/weights.json", labels=2, max_rounds=1)
    done = team.run()
    assert (done.returncode, os.readlink("nights/current")) == (1, "first")
    assert "--max-change cannot be kept" in done.stderr


@pytest.mark.parametrize("layout", ["images and masks", "polygons"])
def test_held_out_scenes_are_found_as_learn_finds_them_and_labeled_with_the_maps_flags(layout):
    team = Team(0)
    product = np.concatenate([team.logits.max(0)[None], team.logits])
    if layout == "polygons":
        write("scenes/a/features.tiff", product)
        team.annotate("scenes/a/annotations.gpkg", columns(HELD))
    else:
        write("scenes/images/a.tif", product, None, None)
        write("scenes/masks/a.tif", np.uint8(team.truth)[None], None, None)
    assert "the network alone does better" in team.run(labeling="--min-area 0.5ha", held_out="scenes").stderr
    assert team.run(labeling="--min-area 0.1ha", held_out="scenes").returncode == 0


def test_a_mosaic_with_two_descriptions_is_refused():
    done = Team(0).run(reading="--bands 1-3")
    assert done.returncode == 2 and "--bands is both" in done.stderr


def test_maps_are_compared_by_place_and_by_class_in_any_crs():
    codes = np.uint8(Team(0).truth % 2)[None]
    earlier = write("earlier.tif", codes, names=["water", "forest"])
    # In this CRS the same ground has other coordinates. The later map lacks the first 32 columns.
    crs = "+proj=tmerc +lon_0=15 +k=0.9996 +x_0=400000 +datum=WGS84"
    transform = rasterio.Affine.translation(-100_000, 0) @ CORNER @ rasterio.Affine.translation(32, 0)
    later = np.pad(1 - codes[:, :, 32:], ((0, 0), (0, 0), (0, 50)))
    later[0, :2, :5] ^= 1
    files = write("later.tif", later, transform, crs, ["forest", "water"]), write("sure.tif", np.float32(later))
    changes = Review.of(*files, earlier).changes(1)
    assert (changes["pixels"], changes["share"]) == (32 * HEIGHT + 10, (32 * HEIGHT + 10) / codes.size)
