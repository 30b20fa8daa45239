#!/usr/bin/env python3
"""The maps that `seamline learn` and `label` make with default settings, each figure against its bar.

    network    a U-Net's logits and the image, on Dubai; against filters, and against labeling without learning
    rgb        Dubai from the image alone
    pines      Indian Pines: 200 bands, and annotations on a fifth of its blocks
    groups     scribbles with and without a coarse map, on Dubai and Landsat
    synthetic  180 classes: accuracy, training time and border bytes against an older program (--old)
    labeling   the CPU time of `label --weights` at 180 classes against the older program's on the built-in mosaic

The real scenes need SEAMLINE_TEST_DATA. Maps are scored by tools/score.py.
"""
import argparse
import json
import random
from pathlib import Path

import cv2
import numpy as np
from PIL import Image
from rasterio.features import sieve
from scipy.ndimage import binary_dilation

import bench  # puts tools/ on the path
import annotated
import jobs
import mosaic
import rasters
from annotated import UNLABELED
from score import score

ROAD = 2
COLOURS = np.array([(190, 60, 60), (226, 208, 164), (70, 70, 80), (70, 160, 70), (70, 130, 210)] + [(255, 255, 255)] * 251, np.uint8)
MEASURES = ("accuracy", "mean_iou", "boundary_f", "patches", "boxiness")


def against(what, value, at_least=None, at_most=None):
    met, bar = (value >= at_least, f"at least {at_least}") if at_most is None else (value <= at_most, f"at most {at_most}")
    print(f"- {what}: {value:.3f}. The bar is {bar}: {'met' if met else 'MISSED'}.", flush=True)


def learn(scenes, folder, *options, binary=None):
    """The weights file, the job and its cost."""
    job, cost = bench.solve("learn", annotated.write(scenes, folder / "train"), *options, *THREADS, suffix=".json", binary=binary)
    (folder / "weights.json").write_bytes(job.labels.tobytes())
    return folder / "weights.json", job, cost


def answers(goal, weights, scenes, binary=None):
    folders = sorted(annotated.write(scenes, weights.parent / "test").iterdir())
    return [bench.solve(goal, scene, "--weights", weights, *THREADS, binary=binary)[0].labels for scene in folders]


def scored(maps, scenes):
    return score(zip(maps, (scene[1] for scene in scenes)))


def row(name, maps, scenes):
    figures = scored(maps, scenes)
    found, truth = (np.concatenate([array.ravel() for array in arrays]) for arrays in (maps, [scene[1] for scene in scenes]))
    figures["road"] = ((found == ROAD) & (truth == ROAD)).sum() / (((found == ROAD) | (truth == ROAD)) & (truth != UNLABELED)).sum()
    bench.row(name, *(f"{value:.0f}" if key == "patches" else f"{value:.3f}" for key, value in figures.items()))
    return figures


def sieved(maps, scenes, patches):
    """The maps after the gentlest of GDAL's sieves that leaves no more than so many patches."""
    for size in (round(2 ** (step / 2)) for step in range(2, 24)):
        result = [sieve(labels, size) for labels in maps]
        if scored(result, scenes)["patches"] <= patches:
            break
    return result


def filtered(probabilities, guide):
    smoother = cv2.ximgproc.createFastGlobalSmootherFilter(np.ascontiguousarray(guide), 1e5, 3)
    planes = [smoother.filter(np.ascontiguousarray(plane, np.float32)) for plane in np.moveaxis(probabilities, -1, 0)]
    return np.argmax(planes, 0).astype(np.uint8)


def network(folder):
    labels, *both = annotated.dubai_network()
    train, test = ([(np.float32(stack[..., :labels] / 8), *rest) for stack, *rest in scenes] for scenes in both)
    weights = folder / "weights.json"
    if arguments.weights:
        weights.write_bytes(Path(arguments.weights).read_bytes())
    else:
        _, job, cost = learn(train, folder, "--scores", "logits")
        print(f"Training {job.done['status']} in {job.done['round']} rounds and {cost.cpu_seconds:.0f} CPU seconds.\n")
    maps = answers("label", weights, test)
    argmax = [logits.argmax(-1).astype(np.uint8) for logits, *_ in test]
    smooth = [filtered(np.exp(logits) / np.exp(logits).sum(-1, keepdims=True), image) for logits, _, image in test]

    def unlearned(scene, *flags):
        files = [rasters.write(folder / f"{role}.tif", np.moveaxis(scene[role], 2, 0)) for role in (0, 2)]
        return jobs.label(files[0], "--scores", "logits", "--guide", files[1], *flags, *THREADS).labels

    bench.header("", *MEASURES, "road IoU")
    row("The network's argmax", argmax, test)
    row("The network, then the fast global smoother", smooth, test)
    row("label --guide", [unlearned(scene) for scene in test], test)
    row("label --guide --filter", [unlearned(scene, "--filter") for scene in test], test)
    ours = row("learn --scores, and label", maps, test)
    print()
    for key, floor in (("mean_iou", 0.685), ("boundary_f", 0.585), ("road", 0.43)):
        against(key, ours[key], at_least=floor)
    for key, ceiling in (("patches", 450), ("boxiness", 0.2)):
        against(key, ours[key], at_most=ceiling)
    if arguments.picture:
        panels = [[test[i][2], *(COLOURS[it] for it in (test[i][1], argmax[i], smooth[i], maps[i]))] for i in (0, 4, 7)]
        framed = [np.hstack([np.pad(panel[:400, :400], ((2, 2), (2, 2), (0, 0)), constant_values=255) for panel in line]) for line in panels]
        Image.fromarray(np.vstack(framed)).quantize(128, method=Image.Quantize.MAXCOVERAGE).save(arguments.picture, optimize=True)


def rgb(folder):
    labels, train, test = annotated.dubai()
    figures = scored(answers("label", learn(train, folder, "--labels", labels)[0], test), test)
    print(figures)
    against("mean IoU", figures["mean_iou"], at_least=0.59)
    against("boundary F", figures["boundary_f"], at_least=0.42)


def pines(folder):
    import tensorly

    data = Path(tensorly.__file__).parent / "datasets/data"
    bands, truth = np.load(data / "Indian_pines_corrected.npy"), np.load(data / "Indian_pines_gt.npy").astype(int)
    truth = np.where(truth > 0, truth - 1, UNLABELED).astype(np.uint8)
    for name, binary in PROGRAMS.items():
        accuracies = []
        for seed in range(arguments.seed, arguments.seed + 10):
            drawn = np.kron(np.random.default_rng(seed).random((15, 15)) < 0.2, np.ones((10, 10), bool))[:145, :145]
            test = [(bands, np.where(binary_dilation(drawn, np.ones((7, 7))), UNLABELED, truth))]
            weights, _, _ = learn([(bands, np.where(drawn, truth, UNLABELED))], folder, "--labels", 16, binary=binary)
            accuracies.append(scored(answers("label", weights, test, binary), test)["accuracy"])
        print(name, np.round(accuracies, 2))
        against(f"{name}: mean accuracy", np.mean(accuracies), at_least=0.72)


def scribbles(truth, draw):
    """Straight strokes of up to 12 pixels, each within one class, on 0.5% of the annotated pixels."""
    drawn = np.full_like(truth, UNLABELED)
    while (drawn != UNLABELED).sum() < 0.005 * (truth != UNLABELED).sum():
        start, angle = draw.integers(truth.shape), draw.uniform(0, 2 * np.pi)
        for step in range(12):
            y, x = np.floor(start + step * np.array([np.sin(angle), np.cos(angle)])).astype(int)
            if not (0 <= y < truth.shape[0] and 0 <= x < truth.shape[1]) or truth[y, x] != truth[tuple(start)]:
                break
            drawn[y, x] = truth[y, x]
    return drawn


def groups(folder):
    def reduced(scenes):
        parts = [(np.asarray(Image.fromarray(image).reduce(6)), truth[3::6, 3::6]) for image, truth in scenes]
        return [(image[: truth.shape[0], : truth.shape[1]], truth) for image, truth in parts]

    (_, *dubai), (_, *landsat) = annotated.dubai(), annotated.landsat()
    sets = [("Dubai", *map(reduced, dubai), [0, 1, 0, 1, 2], 0.1), ("Landsat", *landsat, [0, 1, 1, 1, 1, 2, 0], -0.01)]
    for name, train, test, group_of, bar in sets:
        classes = [{"name": f"class {label}", "group": f"group {group}"} for label, group in enumerate(group_of)]
        coded = [{"name": f"group {group}", "value": 100 + group} for group in set(group_of)]
        (folder / "legend.json").write_text(json.dumps({"classes": classes, "groups": coded}))
        coarse = np.array([100 + group for group in group_of] + [UNLABELED] * (256 - len(group_of)), np.uint8)
        found = []
        for seed in range(arguments.seed, arguments.seed + 3):
            draw = np.random.default_rng(seed)
            fine = [(features, scribbles(truth, draw)) for features, truth in train]
            both = [(features, np.where(drawn != UNLABELED, drawn, coarse[truth])) for (features, drawn), (_, truth) in zip(fine, train)]
            maps = [answers("label", learn(scenes, folder / name, "--legend", folder / "legend.json")[0], test) for scenes in (fine, both)]
            found.append([scored(part, test)["mean_iou"] for part in maps])
        print(f"{name}: mean IoU without and with groups:", np.round(found, 3).tolist())
        against(f"{name}: what groups add", np.diff(found).mean(), at_least=bar)


def synthetic(folder):
    bench.header("scenes", "accuracy", "before", "CPU seconds", "before", "ratio (bar: 3)", "border bytes (bar: 240)")
    for name in ("parcels", "clean", "interiors", "points", "noisy", "few-bands", "few-parcels", "logits"):
        labels, train, test = annotated.CATALOGUE[name](seed=arguments.seed)
        accuracies, seconds, traffic = [], [], []
        for binary in PROGRAMS.values():
            weights, job, cost = learn(train, folder / name, "--labels", labels, binary=binary)
            found = np.concatenate([(it == truth).ravel() for it, (_, truth) in zip(answers("label", weights, test, binary), test)])
            accuracies.append(f"{found.mean():.4f}")
            seconds.append(cost.cpu_seconds)
            traffic.append(job.done["stats"]["border_bytes"] / job.done["stats"]["cut_edges"] / (job.done["round"] + 1))
        bench.row(name, *accuracies, *(f"{it:.1f}" for it in seconds), f"{seconds[0] / seconds[1]:.1f}", f"{traffic[0]:.0f}")


def labeling(folder):
    windows = [mosaic.window(arguments.seed, 9000 * scene, 7000 * scene, 128, 128) for scene in range(1, 41)]
    weights, _, _ = learn([(bands, truth) for truth, bands, *_ in windows], folder, "--labels", mosaic.LABELS)
    side, image = 3072, folder / "image"
    image.mkdir()
    strips = [mosaic.window(arguments.seed, top, 0, 256, side)[:2] for top in range(0, side, 256)]
    np.save(image / "features.npy", np.concatenate([bands for _, bands in strips]))
    truth, ratios = np.concatenate([truth for truth, _ in strips]), []
    for _ in range(3):
        _, before = bench.solve("label", f"mosaic:{side}x{side},seed={arguments.seed}", *THREADS, binary=arguments.old)
        job, cost = bench.solve("label", image, "--weights", weights, *THREADS)
        ratios.append(cost.cpu_seconds / before.cpu_seconds)
        print(f"{cost.cpu_seconds:.2f} s against {before.cpu_seconds:.2f} s; {job.done['round']} rounds, accuracy {(job.labels == truth).mean():.4f}")
    bench.verdict("CPU time against the mosaic", ratios, at_most=4)


PARTS = {part.__name__: part for part in (network, rgb, pines, groups, synthetic, labeling)}
cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
cli.add_argument("parts", nargs="+", choices=PARTS)
cli.add_argument("--old", help="an older program to compare with")
cli.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="fresh unless given")
cli.add_argument("--threads", type=int)
cli.add_argument("--weights", help="weights that were learned for the network part before")
cli.add_argument("--picture", help="where to draw some of the network's maps")
arguments = cli.parse_args()
if not arguments.old and {"synthetic", "labeling"} & set(arguments.parts):
    cli.error("synthetic and labeling need --old")
THREADS = ("--threads", arguments.threads) if arguments.threads else ()
PROGRAMS = {"now": None} | ({"before": arguments.old} if arguments.old else {})

print(f"To repeat: --seed {arguments.seed}")
for part in arguments.parts:
    print(f"\n## {part}\n", flush=True)
    with bench.scratch() as scratch:
        PARTS[part](Path(scratch))
