"""What a series does to false and to real change, on six simulated years of Dubai. It needs SEAMLINE_TEST_DATA.

Each year is one real image in its own light, haze, blur and noise, scored by the real network. Two years are a fifth under
cloud. Change is planted as squares of real ground of another class, and obeys the rules, which favours the methods that
know them. The peer is a hidden Markov chain for each pixel, with the same rules.

False change is the share of the stable pixels that ever change. The F-score is that of the pixels which differ between the
first year and the last. The defaults were chosen with --places choosing.
"""

import argparse
import json
import shlex
import sys
import tempfile
from pathlib import Path

import numpy as np
from PIL import Image
from scipy import ndimage

from learning_places import Array, run_network

# isort: split
import annotated
import rasters

YEARS, CLOUDY_YEARS, UNKNOWN = range(2019, 2025), (2020, 2022), 255
COLOURS = {"building": "#c0392b", "land": "#e8d9b0", "road": "#444444", "vegetation": "#2e9e44", "water": "#2c7fd0"}
NAMES = list(COLOURS)
NEVER_BECOMES = {
    "building": ["land", "road", "vegetation", "water"],
    "road": ["land", "vegetation", "water"],
    "vegetation": ["water"],
    "water": ["building", "road", "vegetation"],
}
ALLOWED = np.array([[to not in NEVER_BECOMES.get(name, []) for to in NAMES] for name in NAMES])

# The number of a place, and the top, the left and the side of a square of it.
PLACES = {
    "choosing": [(6, 900, 900, 768), (6, 0, 0, 768), (1, 0, 0, 768)],
    "testing": [(4, 0, 1150, 832), (3, 0, 690, 656), (4, 1500, 100, 768), (3, 1200, 1200, 768)],
}


def whole_place(place: int) -> tuple[Array, Array]:
    """Its image as (bands, y, x), and its annotations."""
    parts = [annotated.dubai_scene(f"tile{place}", f"00{part}") for part in range(1, 10)]
    images, truths = [np.moveaxis(image, 2, 0) for image, _ in parts], [truth for _, truth in parts]
    return np.block([images[:3], images[3:6], images[6:]]), np.block([truths[:3], truths[3:6], truths[6:]])


def plant(image: Array, truth: Array, touched: Array, place: tuple[Array, Array], draw: np.random.Generator) -> None:
    """Replaces a square by ground from elsewhere that it may become."""
    for _ in range(3000):
        side = int(draw.integers(24, 64))
        y, x = draw.integers(0, len(truth) - side, 2)
        v, u = (draw.integers(0, length - side) for length in place[1].shape)
        here, there = np.s_[..., y : y + side, x : x + side], np.s_[..., v : v + side, u : u + side]
        old, new = truth[here], place[1][there]
        if UNKNOWN in old or UNKNOWN in new or touched[here].any():
            continue
        if ALLOWED[old, new].all() and (old != new).mean() > 0.7:
            image[here], truth[here], touched[here] = place[0][there], new, True
            return


def simulate(number: int, top: int, left: int, side: int) -> dict[str, Array]:
    """The images, the truths, the clouds and the logits of all years."""
    place, draw = whole_place(number), np.random.default_rng(number)
    image, truth = (whole[..., top : top + side, left : left + side].copy() for whole in place)
    touched, years = np.zeros(truth.shape, bool), []

    def field(sigma: float) -> Array:
        smooth: Array = ndimage.gaussian_filter(draw.normal(size=truth.shape), sigma)
        return smooth / float(smooth.std())

    for year in YEARS:
        for _ in range(4 * (year != YEARS[0])):
            plant(image, truth, touched, place, draw)
        seen = (
            255
            * (image / 255) ** draw.uniform(0.85, 1.18)
            * draw.uniform(0.9, 1.08)
            * draw.uniform(0.96, 1.04, (3, 1, 1))
        )
        seen = (
            ndimage.gaussian_filter(seen, (0, *[draw.uniform(0, 0.7)] * 2))
            + 5 * field(60)
            + draw.normal(0, 3, image.shape)
        )
        cloud = field(40) > 0.85 if year in CLOUDY_YEARS else np.zeros(truth.shape, bool)
        seen = np.where(cloud, 250, seen.clip(0, 255)).astype(np.uint8)
        odds = rasters.softmax(np.moveaxis(run_network(np.moveaxis(seen, 0, 2)), 2, 0))
        years.append((seen, truth.copy(), cloud, np.log(odds.clip(1e-3)).astype(np.float32)))
    return dict(zip(("images", "truths", "clouds", "logits"), map(np.stack, zip(*years, strict=True)), strict=True))


def chain(logits: Array, cost: float) -> Array:
    """Each pixel's best history by itself."""
    steps = np.where(ALLOWED, -cost * (1 - np.eye(len(NAMES))), -1e4).astype(np.float32)[..., None, None]
    best, sources = logits[0], []
    for year in logits[1:]:
        sources.append((best[:, None] + steps).argmax(0))
        best = (best[:, None] + steps).max(0) + year
    history = [best.argmax(0)]
    for source in sources[::-1]:
        history.append(np.take_along_axis(source, history[-1][None], 0)[0])
    return np.stack(history[::-1])


def figures(maps: Array, truths: Array) -> list[float]:
    """The accuracy, the false change, the impossible histories, the F-score of change, and the patches."""
    known, real = (truths != UNKNOWN).all(0), truths[0] != truths[-1]
    has_both = (maps[:-1] != UNKNOWN) & (maps[1:] != UNKNOWN)
    changed = ((maps[:-1] != maps[1:]) & has_both).any(0)
    impossible = (~ALLOWED[maps[:-1] % UNKNOWN, maps[1:] % UNKNOWN] & has_both).any(0)
    said = (maps[0] != maps[-1]) & known
    f_score = 2 * (said & real).sum() / (said.sum() + (real & known).sum())
    patches = sum(ndimage.label(one == code)[1] for one in maps for code in range(len(NAMES)))
    return [(maps == truths)[:, known].mean(), changed[known & ~real].mean(), impossible.mean(), f_score, patches]


def write_years(folder: Path, years: dict[str, Array]) -> None:
    classes = [{"name": name, "color": COLOURS[name], "never_becomes": NEVER_BECOMES.get(name)} for name in NAMES]
    (folder / "legend.json").write_text(json.dumps({"classes": classes}))
    for year, image, cloud, logits in zip(YEARS, years["images"], years["clouds"], years["logits"], strict=True):
        rasters.write(folder / f"{year}.tif", np.where(cloud, np.nan, logits), photometric="minisblack", tiled=True)
        rasters.write(folder / f"image-{year}.tif", image, tiled=True)


def label(folder: Path, flags: str | None) -> Array:
    """As a series with these flags, or else year by year."""
    common = ["--scores", "logits", "--legend", folder / "legend.json", "--trust-input", "--threads", 3]
    guide = folder / "image-{date}.tif"
    if flags is None:
        for year in YEARS:
            own = ["--guide", str(guide).format(date=year), "-o", folder / f"map-{year}.npy"]
            rasters.run("label", folder / f"{year}.tif", *common, *own)
    else:
        inputs = [folder / f"{year}.tif" for year in YEARS]
        done = rasters.run(
            "label", *inputs, *common, "--guide", guide, *shlex.split(flags), "-o", folder / "map-{date}.npy"
        )
        print(
            f"{folder.name} {flags}: {done['status']} in round {done['round']}, gap {done['gap']:.3%}", file=sys.stderr
        )
    return np.stack([np.load(folder / f"map-{year}.npy") for year in YEARS])


def draw_picture(path: Path, rows: list[Array]) -> None:
    """A row of years for each method."""
    palette = np.full((256, 3), 255, np.uint8)
    palette[: len(NAMES)] = [list(bytes.fromhex(colour[1:])) for colour in COLOURS.values()]
    framed = [[np.pad(one[::3, ::3], 3, constant_values=UNKNOWN) for one in row] for row in rows]
    picture = Image.fromarray(np.block(framed).astype(np.uint8), "P")
    picture.putpalette(palette.tobytes())
    picture.save(path, optimize=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--places", choices=PLACES, default="testing")
    parser.add_argument("--flags", action="append", help="those of one more series, as in --flags='--change-cost 2'")
    parser.add_argument("--keep", type=Path, help="a folder in which the simulated years are kept for the next run")
    parser.add_argument("--picture", type=Path, help="draw the first place: year by year, as a series, and the truth")
    given = parser.parse_args()
    results: dict[str, list[list[float]]] = {}
    with tempfile.TemporaryDirectory() as scratch:
        for place in PLACES[given.places]:
            folder = Path(given.keep or scratch, "-".join(map(str, place)))
            if not (folder / "years.npz").exists():
                folder.mkdir(parents=True, exist_ok=True)
                write_years(folder, simulated := simulate(*place))
                np.savez(folder / "years.npz", allow_pickle=False, **simulated)
            years = dict(np.load(folder / "years.npz"))
            maps = {"year by year": label(folder, None)}
            maps["a chain for each pixel"] = chain(np.where(years["clouds"][:, None], 0, years["logits"]), 1)
            maps |= {f"series {flags}".strip(): label(folder, flags) for flags in ["", *(given.flags or [])]}
            for method, own in maps.items():
                results.setdefault(method, []).append(figures(own, years["truths"]))
            if given.picture and place == PLACES[given.places][0]:
                draw_picture(given.picture, [maps["year by year"], maps["series"], years["truths"]])
    print("| Method | Accuracy | False change | Impossible | F-score of change | Patches |\n|---|---|---|---|---|---|")
    for method, rows in results.items():
        accuracy, false, impossible, f_score, patches = np.mean(rows, 0)
        print(f"| {method} | {accuracy:.3f} | {false:.2%} | {impossible:.1%} | {f_score:.3f} | {patches:,.0f} |")


if __name__ == "__main__":
    main()
