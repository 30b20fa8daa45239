"""Several dates as one model, against the model as the documents define it."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray
from scipy import ndimage

import jobs
import rasters
from writers import needs_strace

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

FIRST_CODE, HOLE = 10, 255


@dataclass
class Series:
    """The arguments of `label`, and the model that they stand for. Its arrays begin with the dates."""

    arguments: list
    scores: np.ndarray
    right: np.ndarray
    down: np.ndarray
    holes: np.ndarray
    pins: np.ndarray
    forbidden: np.ndarray
    change_cost: float

    def label(self, *options, ending="tif"):
        done = rasters.run("label", *self.arguments, *options, "-o", f"maps/{{date}}.{ending}")
        codes = np.stack([read(f"maps/{name}.{ending}") for name in done["dates"]])
        return done, np.where(codes == HOLE, HOLE, codes - FIRST_CODE)

    def score(self, labels):
        assert ((labels == HOLE) == self.holes).all()
        assert (labels == self.pins)[(self.pins != HOLE) & ~self.holes].all()
        labels = np.where(self.holes, 0, labels)
        assert not self.forbidden[labels[:-1], labels[1:]].any()
        own = np.take_along_axis(self.scores, labels[:, None], 1)[:, 0][:, ~self.holes].sum()
        right = self.right * (np.diff(labels, axis=2) != 0) * ~(self.holes[:, 1:] | self.holes[:, :-1])
        down = self.down * (np.diff(labels, axis=1) != 0) * ~(self.holes[1:] | self.holes[:-1])
        return own - right.sum() - down.sum() - self.change_cost * (labels[1:] != labels[:-1]).sum()

    def best_histories(self, moved=0):
        """The score of the best labeling without the edges, once so much has been moved from those to the pixels."""
        steps = np.where(self.forbidden, -np.inf, -self.change_cost * (1 - np.eye(len(self.forbidden))))
        best = 0 * self.scores[0]
        for date, (scores, pins) in enumerate(zip(self.scores + moved, self.pins, strict=True)):
            is_allowed = (pins == HOLE) | (pins == np.arange(len(steps))[:, None, None])
            best = (best[:, None] + steps[..., None, None]).max(0) if date else best
            best = np.where(is_allowed, best + scores, -np.inf)
        return best.max(0)[~self.holes].sum()

    def certified_bound(self, path):
        certificate, moved, bound = np.load(path), np.zeros_like(np.moveaxis(self.scores, 1, 3)), 0
        for name, strengths, first, second in [
            ("right", self.right, np.s_[..., :-1], np.s_[..., 1:]),
            ("down", self.down, np.s_[..., :-1, :], np.s_[..., 1:, :]),
        ]:
            is_edge = ~(self.holes[first] | self.holes[second])
            ends = np.moveaxis(certificate[name] / 2.0 ** certificate["shift"], 3, 0) * is_edge[..., None]
            moved[(*first, slice(None))] += ends[0]
            moved[(*second, slice(None))] += ends[1]
            costs = strengths[..., None, None] * (1 - np.eye(len(self.forbidden)))
            bound -= (costs + ends[0][..., :, None] + ends[1][..., None, :]).min((-2, -1)).sum()
        return bound + self.best_histories(np.moveaxis(moved, 3, 1))


def read(path):
    if path.endswith(".zarr"):
        return xarray.open_zarr(path, mask_and_scale=False)["labels"].values
    return np.load(path) if path.endswith(".npy") else rasters.read(path)


def blob(draw, shape, share):
    field = ndimage.gaussian_filter(draw.normal(size=shape), 6)
    return field < np.quantile(field, share) if share else np.zeros(shape, bool)


def random_series(seed, smoothing=None, is_plain=False, width=None, edits=0):
    """The same seed with another number of `edits` differs in its first 40 columns."""
    draw = np.random.default_rng(seed)
    dates, classes, shape = int(draw.integers(2, 6)), int(draw.choice([2, 3, 5, 12])), draw.integers(40, 90, 2)
    shape[1] = width or shape[1]
    maybe = lambda chance: not is_plain and draw.random() < chance  # noqa: E731
    smoothing = float(draw.choice([0.3, 1, 2])) if smoothing is None else smoothing
    change_cost = float(draw.choice([0, 0.7, 1.5, 6]))
    forbidden = (draw.random((classes, classes)) < draw.choice([0, 0.3, 0.7])) & ~np.eye(classes, dtype=bool)
    biases = np.float32(draw.normal(size=classes) * maybe(0.3))
    entries = [
        {"name": f"c{at}", "value": FIRST_CODE + at, "bias": float(biases[at])}
        | {"never_becomes": [f"c{other}" for other in np.flatnonzero(forbidden[at])]}
        for at in range(classes)
    ]
    Path("legend.json").write_text(json.dumps({"classes": entries}))
    are_bytes, sea = maybe(0.4), blob(draw, shape, 0.15 * maybe(0.5))
    sea[25:35, :30] ^= sea.any() and edits % 2 == 1
    inputs, truths, scores, clouds = [], [], [], []
    for date in range(dates):
        truth, logits = rasters.speckled([seed, date // 2], *shape, classes, parcel=17)
        logits += np.float32(0.7 * draw.normal(size=logits.shape))
        logits[:, :25, :40] = np.roll(logits[:, :25, :40], edits * date, 0)
        values = np.uint8(255 * rasters.softmax(logits)) if are_bytes else logits
        cloud = sea | blob(draw, shape, draw.choice([0, 0.3, 0.6]))
        mask = ~cloud if cloud.any() else None
        inputs.append(rasters.write(f"{2020 + date}.tif", values, mask=mask, photometric="minisblack"))
        observed = np.log(np.maximum(values, 0.25, dtype=float)) if are_bytes else values
        scores.append(np.where(cloud, 0, observed + biases[:, None, None]))
        truths.append(truth)
        clouds.append(cloud)
    options = ["--scores", "probabilities" if are_bytes else "logits", "--smoothing", smoothing, "--trust-input"]
    options += ["--legend", "legend.json", "--change-cost", change_cost]

    pins = np.full((dates, *shape), HOLE)
    if maybe(0.5):
        given = np.where(draw.random(shape) < 0.01, draw.integers(classes, size=shape), HOLE)
        given[10 : 10 + 9 * edits, 22:40] = edits % classes
        rasters.write("pins.tif", np.uint8(np.minimum(given + FIRST_CODE, HOLE)))
        date = draw.integers(dates) if maybe(0.6) else None
        pins[slice(None) if date is None else date] = given
        options += ["--pins", "pins.tif" if date is None else f"{2020 + date}=pins.tif"]
    holes = np.all(clouds, 0) & (pins == HOLE).all(0)
    if maybe(0.3):
        holes |= (outside := blob(draw, shape, 0.3))
        options += ["--aoi", rasters.write("aoi.tif", np.uint8(~outside))]
    guides, squares = np.zeros((dates, *shape), np.float32), 1
    if maybe(0.6):
        count = dates if maybe(0.5) else 1
        guides[:] = (truths + 0.2 * draw.normal(size=guides.shape))[:count]
        options += [f"--guide={rasters.write(f'guide{date}.tif', guides[date])}" for date in range(count)]
        squares = rasters.run("label", *inputs, *options, "--max-rounds=1", "-o", "{date}.npy")["guide_mean_square"]
    top, left = draw.integers(20, size=2) * maybe(0.3)
    options += ["--window", f"{top},{left},{shape[0] - top}x{shape[1] - left}"] * bool(top or left)
    scores, guides, holes, pins = (np.asarray(it)[..., top:, left:] for it in (scores, np.float64(guides), holes, pins))
    edges = [
        smoothing / (1 + np.diff(guides, axis=axis) ** 2 / 4 / np.reshape(squares, (-1, 1, 1))) ** 2 for axis in (2, 1)
    ]
    return Series([*inputs, *options], scores, *edges, holes, pins, forbidden, change_cost)


def small_patches(labels, least, is_pinned):
    """How many have too few pixels, no pin, and some neighbour."""
    count = 0
    for label in np.unique(labels[labels != HOLE]):
        patches, _ = ndimage.label(labels == label)
        touching = patches[ndimage.binary_dilation((labels != label) & (labels != HOLE))]
        count += len(
            set(np.flatnonzero(np.bincount(patches.ravel()) < least)) & set(touching) - {0, *patches[is_pinned]}
        )
    return count


@pytest.mark.parametrize("seed", range(10))
def test_the_figures_are_those_of_the_documented_model_before_and_after_merging(seed):
    series = random_series(seed)
    done, labels = series.label("--tile", 32, "--certificate", "proof.npz")
    assert series.certified_bound("proof.npz") <= done["bound"] + 0.01
    assert done["status"] == "converged"
    assert done["score"] == pytest.approx(series.score(labels), abs=0.2)
    assert series.label("--tile", 32, "--threads", 1, "--shards", 3, ending="npy")[0]["digest"] == done["digest"]

    merging, merged = series.label("--tile", 32, "--min-area", 40)
    assert merging["digest"] == done["digest"] and merging["merged_pixels"] == (merged != labels).sum()
    assert merging["written_score"] == pytest.approx(series.score(merged), abs=0.2)
    left = sum(small_patches(one, 40, pins != HOLE) for one, pins in zip(merged, series.pins, strict=True))
    assert left == merging["unmerged_patches"] and (series.forbidden.any() or not left)


@pytest.mark.parametrize("seed", range(20, 24))
def test_without_smoothing_each_pixel_gets_its_best_history(seed):
    series = random_series(seed, smoothing=0)
    done, labels = series.label()
    best = series.best_histories()
    assert done["bound"] >= best - 0.01 and series.score(labels) >= best - 0.001 * abs(best) - 0.2


def test_every_format_has_the_same_labels_and_the_change_follows_from_them():
    series = random_series(3)
    done, labels = series.label("--change", "change.tif")
    for ending in ("vrt", "zarr", "npy"):
        assert (series.label("--change", "change.zarr", ending=ending)[1] == labels).all()
    date, before = np.zeros_like(labels[0]), labels[0].copy()
    for number in range(1, len(labels)):
        changes = labels[number] != labels[number - 1]
        date[changes], before[changes] = number, labels[number - 1][changes]
    expected = np.where(series.holes, np.nan, [date, before + FIRST_CODE, labels[-1] + FIRST_CODE])
    assert date.any()
    np.testing.assert_array_equal(xarray.open_zarr("change.zarr")["change"], expected)
    with rasterio.open("change.tif") as change, rasterio.open("maps/2021.tif") as one:
        np.testing.assert_array_equal(change.read(), expected)
        assert change.descriptions == ("date", "from", "to") and change.transform == one.transform
        assert one.tags()["SEAMLINE_DATE"] == "2021" and one.tags()["SEAMLINE_DIGEST"] == done["digest"]


def write_flat(name, label, size=(30, 40), classes=3, **options):
    logits = np.zeros((classes, *size), np.float32)
    logits[label] = 4
    return rasters.write(name, logits, photometric="minisblack", **options)


def write_rules(**never_becomes):
    classes = [{"name": name, "never_becomes": never_becomes.get(name)} for name in ("land", "house", "water")]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    return "--scores", "logits", "--trust-input", "--legend", "legend.json"


def test_a_new_date_revises_the_published_ones_unless_they_are_held():
    options = (*write_rules(house=["land", "water"]), "-o", "{date}-map.tif")
    inputs = [write_flat(f"{year}.tif", label) for year, label in enumerate([0, 1, 0, 0], 2020)]
    rasters.run("label", *inputs[:2], *options)
    before = Path("2021-map.tif").read_bytes()
    rasters.run("label", *inputs, *options, "--hold", 2021, "--change", "change.tif")
    assert Path("2021-map.tif").read_bytes() == before
    assert [read(f"{year}-map.tif").max() for year in range(2020, 2024)] == [0, 1, 1, 1]
    assert rasters.read("change.tif")[:, 0, 0].tolist() == [1, 0, 1]
    rasters.run("label", *inputs, *options)
    assert [read(f"{year}-map.tif").max() for year in range(2020, 2024)] == [0, 0, 0, 0]


@needs_strace
def test_a_map_is_held_only_once_a_killed_run_s_commit_is_in_place():
    options = (*write_rules(house=["land", "water"]), "--threads", 1)
    land, house = write_flat("land.tif", 0), write_flat("house.tif", 1)
    outcomes = set()
    for call in range(1, 30):
        output = "-o", f"{call}/{{date}}.tif"
        rasters.run("label", land, land, "--dates", "a,b", *options, *output)
        tracer = [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "--trace=renameat2",
            f"--inject=renameat2:signal=KILL:when={call}",
        ]
        again = jobs.command("label", house, house, "--dates", "a,b", *options, *output)
        if subprocess.run([*tracer, *again], capture_output=True).returncode == 0:
            break
        rasters.run("label", land, land, "--dates", "b,c", "--hold", "b", *options, *output)
        jobs.succeed("versions", f"{call}/a.tif")
        outcomes.add(tuple(int(read(f"{call}/{name}.tif").max()) for name in "abc"))
    assert outcomes == {(0, 0, 0), (1, 1, 1)}


def test_a_small_patch_that_lasts_is_merged_though_its_class_can_never_change():
    logits = np.zeros((3, 30, 40), np.float32)
    logits[0], logits[2, 10:13, 14:18] = 4, 12
    inputs = [rasters.write(f"{year}.tif", logits, photometric="minisblack") for year in (2020, 2021, 2022)]
    options = (*write_rules(land="water", water="land"), "--min-area", 20, "--tile", 16, "-o", "{date}-map.tif")
    done = rasters.run("label", *inputs, *options)
    assert (done["merged_pixels"], done["unmerged_patches"]) == (36, 0)
    pins = np.full((30, 40), HOLE, np.uint8)
    pins[11, 15] = 2
    done = rasters.run("label", *inputs, *options, "--pins", f"2022={rasters.write('pins.tif', pins)}")
    assert (done["merged_pixels"], done["unmerged_patches"]) == (0, 2)


def test_weights_score_each_date_and_a_cloud_takes_the_class_around_it():
    truth, features = rasters.speckled(1, 64, 64, classes=3, parcel=32, noise=0.8)
    rasters.write("clear.tif", features, photometric="minisblack")
    annotations = rasters.write("truth.tif", truth)
    rasters.run("learn", "clear.tif", "--annotations", annotations, "--labels", 3, "--max-rounds", 20, "-o", "w.json")
    features[:, 10:22, 10:22] = np.nan
    inputs = rasters.write("cloudy.tif", features, photometric="minisblack"), "clear.tif"
    options = "--weights", "w.json", "--change-cost", 0, "--trust-input", "-o", "{date}.npy"
    whole, tiled = (rasters.run("label", *inputs, *options, "--tile", tile) for tile in (64, 16))
    assert whole["score"] <= tiled["bound"] and tiled["score"] <= whole["bound"]
    assert truth[0, 0] != 0 and (np.load("cloudy.npy")[10:22, 10:22] == truth[0, 0]).all()


def test_of_two_certain_dates_that_break_a_rule_one_gives_way():
    votes = np.float32(np.round(10 * rasters.softmax(rasters.speckled(1, 50, 60, classes=3, parcel=20)[1])) / 10)
    inputs = []
    for name, label in zip("abc", (1, 0, 0), strict=True):
        votes[:, 5, 5] = np.arange(3) == label
        inputs.append(rasters.write(f"{name}.tif", votes, photometric="minisblack"))
    options = "--scores", "probabilities", *write_rules(house=["land", "water"])[2:], "-o", "{date}.npy"
    assert rasters.run("label", *inputs, *options)["status"] == "converged"
    first, *later = (np.load(f"{name}.npy")[5, 5] for name in "abc")
    assert first != 1 and later == [0, 0]


def test_a_series_converges_under_never_beside():
    classes = [{"name": "house", "never_beside": "road"}, {"name": "road"}, {"name": "land"}]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    dates = [rasters.speckled([1, date], 48, 48, classes=3, parcel=9)[1] for date in range(3)]
    inputs = [rasters.write(f"{date}.tif", logits, photometric="minisblack") for date, logits in enumerate(dates)]
    options = "--scores", "logits", "--trust-input", "--tile", 24, "--tolerance", 0.0003, "-o", "{date}.npy"
    assert rasters.run("label", *inputs, *options)["gap"] <= 0.0003
    assert rasters.run("label", *inputs, *options, "--legend", "legend.json")["status"] == "converged"


@pytest.mark.known_bug("S901", fails_with="'stalled' == 'converged'")
def test_a_series_converges_where_a_house_is_built_on_a_road_that_it_may_not_touch():
    classes = [{"name": "house", "never_beside": "road"}, {"name": "road", "never_becomes": "land"}, {"name": "land"}]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    logits = np.random.default_rng(1).normal(size=(2, 3, 24, 24)).astype(np.float32)
    logits[:, 1] += 3
    logits[1, 0, 8:16, 8:16] += 12
    inputs = [rasters.write(f"{date}.tif", it, photometric="minisblack") for date, it in enumerate(logits)]
    options = "--scores", "logits", "--trust-input", "--legend", "legend.json", "-o", "{date}.npy"
    assert rasters.run("label", *inputs, *options)["status"] == "converged"


def test_no_map_is_replaced_unless_all_can_be():
    options = (write_flat("a.tif", 0), write_flat("b.tif", 1), *write_rules(), "-o", "{date}-map.tif")
    write_flat("b-map.tif", 0)
    assert "--overwrite" in rasters.refusal("label", *options)
    assert not Path("a-map.tif").exists()


def test_pins_that_contradict_the_rules_are_refused_with_their_place():
    pins = np.full((2, 30, 40), HOLE, np.uint8)
    pins[:, 7, 9] = 1, 0
    given = [f"--pins={rasters.write(f'pins{date}.tif', pins[date])}" for date in (0, 1)]
    inputs = write_flat("a.tif", 0), write_flat("b.tif", 0)
    process = jobs.run("label", *inputs, *write_rules(house="land"), *given, "-o", "{date}-map.tif")
    assert process.returncode == 2 and "row 7, column 9" in process.stderr and not Path("a-map.tif").exists()


@pytest.mark.parametrize(
    "words, reason",
    [
        ("a.tif b.tif -o map.tif", "OUT needs {date}"),
        ("a.tif b.tif -o {date}.tif", "a.tif"),
        ("a.tif a.tif", "two dates are called"),
        ("a.tif b.tif --dates 1,2,3", "3 names for 2 inputs"),
        ("a.tif b.tif --dates 1,../2", "cannot be the name of a date"),
        ("a.tif small.tif", "one grid"),
        ("a.tif moved.tif", "one grid"),
        ("a.tif mosaic:30x40,seed=1 --dates 1,2", "no raster"),
        ("a.tif b.tif --guide a.tif --guide a.tif --guide a.tif", "one for each"),
        ("a.tif b.tif --guide a=a.tif", "only some dates"),
        ("a.tif b.tif --change-cost -1", "change cost"),
        ("a.tif b.tif --change change.npy", "one raster"),
        ("a.tif b.tif --hold b", "before the last"),
        ("a.tif b.tif --hold a", "a-map.tif"),
        ("a.tif b.tif --previous a.tif", "--hold"),
        ("a.tif b.tif --confidence sure.tif", "single date"),
        ("a.tif b.tif --trust-map trust.tif", "single date"),
        ("a.tif b.tif --update", "published no map"),
        ("a.tif b.tif --update --changed pins", "single date"),
        ("a.tif b.tif --tighten", "tighten"),
        ("a.tif --previous b.tif", "never_becomes"),
        ("a.tif --change change.tif", "for a series"),
        ("a.tif --dates 2020", "of a series"),
        ("a.tif --hold a", "for a series"),
        ("a.tif --guide a.tif --guide b.tif", "multiple times"),
    ],
)
def test_what_does_not_go_with_a_series_is_refused(words, reason):
    write_flat("a.tif", 0), write_flat("b.tif", 1), write_flat("small.tif", 0, (30, 39))
    write_flat("moved.tif", 0, transform=rasters.TRANSFORM * rasterio.Affine.translation(3, 0))
    output = [] if "-o" in words.split() else ["-o", "{date}-map.tif"]
    assert reason in rasters.refusal("label", *words.split(), *write_rules(house="land"), *output)
    assert not list(Path().glob("*map.tif"))
