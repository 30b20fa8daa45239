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
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from ._errors import Error
from ._ground import library
from ._held_out import HeldOut
from ._maps import Map
from ._night_flags import EXTENT, GUIDE, OVERLAYS, Flags, taken, words_of
from ._review import Review

Report = dict[str, Any]
Options = argparse.Namespace

FORMATS = ("tif", "vrt", "zarr")
# The report names so many of the places that have changed most.
CHANGED_PLACES = 20


class FellShort(Error):
    """Tonight's map must not be published, for the reason given."""


class DoesNotFit(FellShort):
    """A command has refused its input."""


def parse_arguments(parser: argparse.ArgumentParser, words: Sequence[str]) -> Options:
    parser.add_argument("nights", type=Path, metavar="NIGHTS", help="the folder that keeps every night's results")
    parser.add_argument(
        "--train", required=True, help="the annotated scenes to learn from, or one file of annotations on the mosaic"
    )
    parser.add_argument("--held-out", required=True, help="other such scenes or annotations, to compare the weights on")
    parser.add_argument("--mosaic", required=True, help="the features to label")
    parser.add_argument("--legend", required=True, help="the classes, as a LEGEND.json")
    parser.add_argument("--guide", help="the mosaic's guide image, if the scenes have guides")
    # Off by default, since only you know what the features are. Turn it on whenever they are a network's scores: the
    # map is then never left to weights that do not know its ground. See journal/a-gate-on-familiar-ground.md.
    parser.add_argument(
        "--scores", choices=["logits", "probabilities"], help="what the features are, if a network made them"
    )
    parser.add_argument("--format", choices=FORMATS, default="tif", help="of the map (default: tif)")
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
    options.flags = Flags.of(options)
    return options


def share(text: str) -> float:
    if not 0 <= float(text) <= 1:
        raise argparse.ArgumentTypeError(f"{text} is not a share; give a number from 0 to 1, such as 0.01 for 1%")
    return float(text)


def flag(name: str, value: object) -> list[object]:
    """The words of a flag, or none if it has no value."""
    return [name, value] if value else []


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


def try_out(weights: Path | None, held: HeldOut, maps: Path, options: Options) -> Report:
    """Labels the held-out ground into the folder `maps`, as the night's map would be, and scores it all together.

    Without weights, each pixel gets the network's best class.
    """
    maps.mkdir()
    pairs: list[object] = []
    for scene in held.scenes:
        labels, reading = maps / f"{scene.name}.tif", scene.reading
        model = ["--weights", weights, "--legend", options.legend, *held.labeling]
        if not weights:
            reading = {name: value for name, value in reading.items() if name not in GUIDE}
            model = ["--smoothing", 0, "--legend", legend_without_rules(maps.with_name("learned.json"))]
            model += options.flags.trust
        converge(options, "label", scene.features, *model, *words_of(reading), "-o", labels)
        pairs += [labels, scene.truth]
    return seamline(options, "evaluate", *pairs, *held.scoring)


def score_the_map(labels: Path, held: HeldOut, options: Options, report: Report) -> None:
    """Puts the scores of the night's map in the place of its trial's, if held-out annotations lie on it.

    Pins and an earlier map may hold those very annotations. So they can fail a night, but never save it.
    """
    scores, kept = report["held_out"], report["kept"]
    maps = {name: labels.with_name(f"held-out-{name}") / "mosaic.tif" for name in scores}
    if not taken(options.flags.labeling, EXTENT)[0]:
        of_the_map = seamline(options, "evaluate", labels, held.scenes[0].truth, *held.scoring)
    elif held.within(labels, maps[kept], options.legend, truth := labels.with_name("held-out.tif")):
        # A window has a smaller grid than the trials.
        grid = flag("--like", Map(labels).ground.is_placed and truth)
        scoring = [truth, "--legend", options.legend, *grid]
        scores |= {name: seamline(options, "evaluate", trial, *scoring) for name, trial in maps.items()}
        of_the_map = seamline(options, "evaluate", labels, *scoring)
    else:
        print("no held-out annotation can be laid on the map's area, so the trial of its weights is judged")
        return
    if taken(options.flags.labeling, OVERLAYS)[0]:
        check_scores(options, report)
        if not loses(of_the_map, scores[kept]):
            print("the map was given labels that may be held out, so the trial of its weights is judged")
            return
    scores[kept], report["judged"] = of_the_map, "map"
    print(f"the map has {measures(scores[kept])}")


def check_scores(options: Options, report: Report) -> None:
    ours, network = report["held_out"][report["kept"]], report["held_out"].get("network")
    if network and loses(ours, network):
        figures = f"it has {measures(network)}, against {measures(ours)}"
        raise FellShort(f"the network alone does better on the held-out annotations: {figures}")
    if ours["mean_iou"] < options.min_iou:
        raise FellShort(f"the mean IoU is {ours['mean_iou']:.4f}, and --min-iou is {options.min_iou}")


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
    flags: Flags = options.flags
    held = HeldOut.find(options.held_out, options.mosaic, flags, tonight / "held-out-scenes")
    candidates = {"previous": current / "weights.json", "learned": tonight / "learned.json"}

    # Last night's weights are scored afresh, since the held-out scenes may have changed.
    scores: dict[str, Report] = {}
    report["held_out"] = scores
    refusal = None
    if current.exists():
        try:
            scores["previous"] = try_out(candidates["previous"], held, tonight / "held-out-previous", options)
        except DoesNotFit as reason:
            refusal = reason

    start = ["--weights", candidates["previous"]] if "previous" in scores and not options.afresh else []
    learn = ["learn", *flags.learning, "--legend", options.legend, *start]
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
        scores["learned"] = try_out(candidates["learned"], held, tonight / "held-out-learned", options)
    except DoesNotFit as reason:
        # Weights that refuse scenes which last night's can label have lost the comparison.
        if "previous" not in scores:
            raise
        report["learned_do_not_fit"] = str(reason)
        print(f"tonight's weights refuse the held-out scenes: {reason}")
    for name in scores:
        print(f"the {name} weights have {measures(scores[name])}")

    eligible = list(scores)
    if "--scores" in flags.mosaic:
        network = scores["network"] = try_out(None, held, tonight / "held-out-network", options)
        print(f"the network alone has {measures(network)}")
        eligible = [name for name in eligible if not loses(scores[name], network)] or eligible

    # `max` returns the first of equals, so a tie keeps last night's weights.
    kept = report["kept"] = max(eligible, key=lambda name: scores[name]["mean_iou"])
    report["judged"] = "trial"
    if not held.is_on_the_mosaic:
        check_scores(options, report)
    weights = shutil.copyfile(candidates[kept], tonight / "weights.json")

    model = ["--weights", weights, "--legend", options.legend, *words_of(flags.mosaic), *flags.labeling]
    labels = tonight / f"map.{options.format}"
    confidence = flags.confidence or tonight / f"confidence.{options.format}"
    report["label"] = converge(options, "label", options.mosaic, *model, "-o", labels, "--confidence", confidence)
    if held.is_on_the_mosaic:
        score_the_map(labels, held, options, report)
        check_scores(options, report)
    compare(Review.of(labels, confidence, map_in(current)), tonight, current, options, report)


def map_in(night: Path) -> Path | None:
    return next((path for ending in FORMATS if (path := night / f"map.{ending}").exists()), None)


def compare(review: Review, tonight: Path, current: Path, options: Options, report: Report) -> None:
    """Lists the places to review, and refuses a map that has changed too much, or may have."""
    (tonight / "review.geojson").write_text(json.dumps(review.layer(review.doubts(max(options.review, 0)))))
    changes = report["changes"] = review.changes(CHANGED_PLACES)
    if changes is None:
        print(said := f"there is no earlier map to compare with: {review.obstacle or f'{current} has none'}")
        if options.max_change < 1 and os.path.lexists(current):
            raise FellShort(f"{said}. So --max-change cannot be kept; look at the map, and run one night without it")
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
        except Error as reason:
            report["fell_short"] = str(reason)
            raise FellShort(f"{reason}. Nothing was published; see {tonight / 'report.json'}") from None
        finally:
            (tonight / "report.json").write_text(json.dumps(report, indent=1))
        publish(tonight, current)
        print(f"published {current}/map.{options.format}, made with the {report['kept']} weights")
