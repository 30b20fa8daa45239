"""One night's run: learn from last night's weights, keep the better ones, label the mosaic, and publish the map.

Each night works in a new folder inside NIGHTS. Publishing points the link NIGHTS/current at that folder, so readers
get a map together with the weights and the report that belong to it. If a step fails or falls short, the command
exits with 1 and the link stays as it was. docs/nightly.md is the guide.
"""

from __future__ import annotations

import argparse
import fcntl
import json
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from ._errors import Error
from ._ground import library
from ._review import Review

Report = dict[str, Any]
Options = argparse.Namespace

RASTER_ENDINGS = (".tif", ".vrt", ".zarr")
VECTOR_ENDINGS = (".geojson", ".gpkg", ".shp", ".fgb", ".json", ".kml", ".csv", ".zip")
# Held-out polygons are labeled with so many pixels of their surroundings.
MARGIN = 64
# A night has the time, and learning that ends at its limit is not published.
LEARNING_ROUNDS = 600
# The report names so many of the places that have changed most.
CHANGED_PLACES = 20


class FellShort(Error):
    """Tonight's map must not be published, for the reason given."""


class DoesNotFit(FellShort):
    """A command has refused its input."""


@dataclass
class Scene:
    name: str
    features: Path
    annotations: Path
    guide: Path | None
    flags: tuple[object, ...] = ()


def parse_arguments(parser: argparse.ArgumentParser, words: Sequence[str]) -> Options:
    parser.add_argument("nights", type=Path, metavar="NIGHTS", help="the folder that keeps every night's results")
    parser.add_argument(
        "--train", required=True, help="the annotated scenes to learn from, or one file of annotations on the mosaic"
    )
    parser.add_argument(
        "--held-out", required=True, type=Path, help="other such scenes or annotations, to compare the weights on"
    )
    parser.add_argument("--mosaic", required=True, help="the features to label")
    parser.add_argument("--legend", required=True, help="the classes, as a LEGEND.json")
    parser.add_argument("--guide", help="the mosaic's guide image, if the scenes have guides")
    # Off by default, since only you know what the features are. Turn it on whenever they are a network's scores: the
    # map is then never left to weights that do not know its ground. See journal/a-gate-on-familiar-ground.md.
    parser.add_argument(
        "--scores", choices=["logits", "probabilities"], help="what the features are, if a network made them"
    )
    parser.add_argument("--format", choices=["tif", "vrt", "zarr"], default="tif", help="of the map (default: tif)")
    # These two are off by default, since a fair limit depends on the data. Set them once you know a usual night's
    # figures, so that a bad one is not published. See journal/the-nightly-run-and-the-first-screen.md and
    # journal/a-night-builds-on-the-last.md.
    parser.add_argument(
        "--max-change",
        type=share,
        default=1,
        metavar="SHARE",
        help="publish only if no more of the labels change, such as 0.01",
    )
    parser.add_argument(
        "--min-iou", type=float, default=0, help="publish only with this mean IoU on the held-out scenes"
    )
    parser.add_argument("--review", type=int, default=100, metavar="N", help="how many places to list (default: 100)")
    # Off by default, since a fresh start redraws a few labels in a hundred. Turn it on if the weights must depend on
    # tonight's scenes alone, bit for bit. See journal/a-night-builds-on-the-last.md.
    parser.add_argument(
        "--afresh", action="store_true", help="compare with last night's weights, but do not start from them"
    )
    parser.add_argument("--cluster", help="run the jobs on this cluster, and not in one process")
    parser.add_argument("--vector-flags", type=shlex.split, default=[], help="how to read annotations, such as --field")
    parser.add_argument("--learn-flags", type=shlex.split, default=[], help="more flags for `seamline learn`")
    parser.add_argument("--label-flags", type=shlex.split, default=[], help="more flags for labeling the mosaic")
    options = parser.parse_args(words)
    # The network is compared with however --scores reaches `seamline learn`.
    within = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    within.add_argument("--scores", default=options.scores)
    found, options.learn_flags = within.parse_known_args(options.learn_flags)
    options.scores = found.scores
    if not any(word.startswith("--max-rounds") for word in options.learn_flags):
        options.learn_flags += ["--max-rounds", str(LEARNING_ROUNDS)]
    # The review reads the confidence wherever it is written.
    within = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    within.add_argument("--confidence", type=Path)
    found, options.label_flags = within.parse_known_args(options.label_flags)
    options.confidence = found.confidence
    return options


def share(text: str) -> float:
    if not 0 <= float(text) <= 1:
        raise argparse.ArgumentTypeError(f"{text} is not a share; give a number from 0 to 1, such as 0.01 for 1%")
    return float(text)


def flag(name: str, value: object) -> list[object]:
    """The words of a flag, or none if it has no value."""
    return [name, value] if value else []


def reading(options: Options) -> list[object]:
    """The flags that say what the features and the classes are."""
    return ["--legend", options.legend, *flag("--scores", options.scores)]


def seamline(options: Options, *words: object) -> Report:
    """Runs a command that must succeed, and returns its last report. Its errors go straight to our standard error."""
    arguments = [*map(str, words), "--json"]
    print("seamline", shlex.join(arguments), flush=True)
    process = subprocess.run([*options.program, *arguments], stdout=subprocess.PIPE, text=True, check=False)
    if process.returncode != 0:
        kind = DoesNotFit if process.returncode == 2 else FellShort
        raise kind(f"`seamline {words[0]} {words[1]}` exited with {process.returncode}")
    report: Report = json.loads(process.stdout.splitlines()[-1])
    return report


def converge(options: Options, *words: object) -> Report:
    """Runs a job that must converge. The exit code cannot tell, since it is 0 for a job that stalls too."""
    done = seamline(options, *words, *flag("--cluster", options.cluster))
    if done["status"] != "converged":
        raise FellShort(f"`seamline {words[0]} {words[1]}` ended as {done['status']} in round {done['round']}")
    return done


def find_raster(folder: Path, name: str) -> Path | None:
    paths = [folder / (name + ending) for ending in RASTER_ENDINGS]
    return next((path for path in paths if path.exists()), None)


def find_scenes(folder: Path) -> list[Scene]:
    """Each NAME/features.tif, with its annotations and perhaps a guide."""
    scenes = []
    for path in sorted(filter(Path.is_dir, folder.glob("*"))):
        features = find_raster(path, "features")
        annotations = find_raster(path, "annotations")
        if not features or not annotations:
            raise FellShort(f"the held-out scene {path} needs features.tif and annotations.tif")
        if polygons := next((file for file in path.glob("annotations.*") if file.suffix in VECTOR_ENDINGS), None):
            raise FellShort(f"{polygons} and {annotations.name} both hold annotations; move the polygons away")
        scenes.append(Scene(path.name, features, annotations, find_raster(path, "guide")))
    if not scenes:
        raise FellShort(f"there are no held-out scenes in {folder}")
    return scenes


def held_out(options: Options) -> list[Scene]:
    """The scenes to compare the weights on. Of a mosaic, only the surroundings of held-out polygons are labeled."""
    if not options.held_out.is_file():
        return find_scenes(options.held_out)
    around = () if options.held_out.suffix in RASTER_ENDINGS else ("--aoi", options.held_out, "--aoi-margin", MARGIN)
    return [Scene("mosaic", options.mosaic, options.held_out, options.guide, around)]


def evaluate(weights: Path | None, scenes: list[Scene], maps: Path, options: Options) -> Report:
    """Labels the held-out scenes into the folder `maps`, and scores them all together.

    Without weights, each pixel gets the network's best class.
    """
    maps.mkdir()
    pairs = []
    for scene in scenes:
        labels = maps / f"{scene.name}.tif"
        model: list[object] = ["--weights", weights, *flag("--guide", scene.guide)] if weights else ["--smoothing", 0]
        model += {"--trust-input"} & set(options.label_flags)
        converge(options, "label", scene.features, *model, *reading(options), *scene.flags, "-o", labels)
        pairs += [labels, scene.annotations]
    return seamline(options, "evaluate", *pairs, "--legend", options.legend, *options.vector_flags)


def legend_without_rules(weights: Path) -> Path:
    """Writes the legend of some weights beside them, without the rules that would overrule a network."""
    legend = json.loads(weights.read_bytes())["legend"]
    classes = [{key: it[key] for key in ("name", "value", "color", "group") if key in it} for it in legend["classes"]]
    path = weights.with_name("legend-without-rules.json")
    path.write_text(json.dumps(legend | {"classes": classes}))
    return path


def made_for(weights: Path) -> tuple[object, ...]:
    """The classes that a weights file knows, the bands and guide bands that it needs, and whether those are scores."""
    content = json.loads(weights.read_bytes())
    data = content.get("made_from", {}).get("data", {})
    names = [sorted(data.get(key, [])) for key in ("band_names", "guide_band_names")]
    annotated = [pixels > 0 for pixels in data.get("class_pixels", [])]
    return (
        content["legend"],
        annotated,
        content["bands"],
        len(content["recipe"]["guide"]),
        names,
        bool(content.get("scores")),
    )


def class_names(weights: Path) -> set[str]:
    legend = json.loads(weights.read_bytes())["legend"] or {}
    return {it["name"] for it in legend.get("classes", [])}


def may_lack_a_class(previous: Path, learned: Path, scores: Report) -> bool:
    """A new name may be that of another class, unless last night's weights have found some of it in these `scores`."""
    found = {it.get("name") for it in scores["classes"] if it["iou"] > 0}
    return bool(class_names(learned) - class_names(previous) - found)


def loses(ours: Report, theirs: Report) -> bool:
    return any(ours[measure] < theirs[measure] for measure in ("accuracy", "mean_iou"))


def measures(scores: Report) -> str:
    return f"a mean IoU of {scores['mean_iou']:.4f} and an accuracy of {scores['accuracy']:.4f}"


def run_night(tonight: Path, current: Path, options: Options, report: Report) -> None:
    """Every step but the publishing. Each adds to the report, so that a failed night shows how far it got."""
    scenes = held_out(options)
    candidates = {"previous": current / "weights.json", "learned": tonight / "learned.json"}

    # Last night's weights are scored afresh, since the held-out scenes may have changed.
    scores: dict[str, Report] = {}
    report["held_out"] = scores
    refusal = None
    if current.exists():
        try:
            scores["previous"] = evaluate(candidates["previous"], scenes, tonight / "held-out-previous", options)
        except DoesNotFit as reason:
            refusal = reason

    start = ["--weights", candidates["previous"]] if "previous" in scores and not options.afresh else []
    train = (
        [options.mosaic, "--annotations", options.train, *flag("--guide", options.guide)]
        if Path(options.train).is_file()
        else [options.train]
    )
    learn = ["learn", *train, *options.vector_flags, *reading(options), *start, *options.learn_flags]
    report["learn"] = converge(options, *learn, "-o", candidates["learned"])

    # Only other classes or other bands excuse tonight's weights from the comparison.
    if refusal and made_for(candidates["previous"]) == made_for(candidates["learned"]):
        raise refusal
    if refusal or (
        "previous" in scores and may_lack_a_class(candidates["previous"], candidates["learned"], scores["previous"])
    ):
        scores.pop("previous", None)
        report["previous_do_not_fit"] = "last night's weights are for other classes or other bands"
        print(report["previous_do_not_fit"])
    try:
        scores["learned"] = evaluate(candidates["learned"], scenes, tonight / "held-out-learned", options)
    except DoesNotFit as reason:
        # Weights that refuse scenes which last night's can label have lost the comparison.
        if "previous" not in scores:
            raise
        report["learned_do_not_fit"] = str(reason)
        print(f"tonight's weights refuse the held-out scenes: {reason}")
    for name in scores:
        print(f"the {name} weights have {measures(scores[name])}")

    eligible = list(scores)
    if options.scores:
        plain = argparse.Namespace(**vars(options) | {"legend": legend_without_rules(candidates["learned"])})
        network = scores["network"] = evaluate(None, scenes, tonight / "held-out-network", plain)
        print(f"the network alone has {measures(network)}")
        eligible = [name for name in eligible if not loses(scores[name], network)]
        if not eligible:
            raise FellShort("the network alone does better on the held-out scenes than any weights")

    # `max` returns the first of equals, so a tie keeps last night's weights.
    kept = report["kept"] = max(eligible, key=lambda name: scores[name]["mean_iou"])
    if scores[kept]["mean_iou"] < options.min_iou:
        raise FellShort(f"the best mean IoU is {scores[kept]['mean_iou']:.4f}, and --min-iou is {options.min_iou}")
    weights = shutil.copyfile(candidates[kept], tonight / "weights.json")

    model = ["--weights", weights, *reading(options)]
    label = ["label", options.mosaic, *model, *flag("--guide", options.guide), *options.label_flags]
    labels, confidence = (
        tonight / f"map.{options.format}",
        options.confidence or tonight / f"confidence.{options.format}",
    )
    report["label"] = converge(options, *label, "-o", labels, "--confidence", confidence)
    compare(Review.of(labels, confidence, find_raster(current, "map")), tonight, options, report)


def compare(review: Review, tonight: Path, options: Options, report: Report) -> None:
    """Lists the places to review, and refuses a map that has changed too much."""
    (tonight / "review.geojson").write_text(json.dumps(review.layer(review.doubts(max(options.review, 0)))))
    changes = report["changes"] = review.changes(CHANGED_PLACES)
    if changes is None:
        print("there is no earlier map on this grid to compare with")
        return
    print(said := f"{changes['pixels']:,} labels have changed, which is {changes['share']:.3%}")
    if changes["share"] > options.max_change:
        raise FellShort(f"{said}, and --max-change is {options.max_change}")


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def publish(tonight: Path, current: Path) -> None:
    """A rename replaces the link in one step, so there is no moment without a map."""
    # After a power cut, the link must not lead to files that never reached the disk.
    for path in [*tonight.rglob("*"), tonight, tonight.parent]:
        sync(path)
    link = tonight / "link"
    link.symlink_to(tonight.name)
    link.replace(current)
    sync(current.parent)


def run(parser: argparse.ArgumentParser, words: Sequence[str], program: Sequence[str] = ()) -> None:
    """Retrain, label a mosaic, and publish the map if it is good enough"""
    options = parse_arguments(parser, words)
    options.program = program or [sys.executable, "-m", "seamline"]
    # The review needs it, hours from now.
    library("affine")
    options.nights.mkdir(parents=True, exist_ok=True)
    with open(options.nights / "lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FellShort(f"another run is still working in {options.nights}") from None

        current = options.nights / "current"
        tonight = options.nights / datetime.now(timezone.utc).strftime("%Y-%m-%dT%H%M%S.%fZ")
        tonight.mkdir()
        report: Report = {}
        try:
            run_night(tonight, current, options, report)
        except FellShort as reason:
            report["fell_short"] = str(reason)
            raise FellShort(f"{reason}. Nothing was published; see {tonight / 'report.json'}") from None
        finally:
            (tonight / "report.json").write_text(json.dumps(report, indent=1))
        publish(tonight, current)
        print(f"published {current}/map.{options.format}, made with the {report['kept']} weights")
