"""Updates and restores of a series, against the model as the documents define it."""

import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters
from test_series import HOLE, random_series, read, small_patches, write_flat, write_rules
from writers import needs_strace

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


@pytest.mark.parametrize("seed", range(8))
def test_updates_have_true_figures_keep_the_rules_and_change_no_far_label(seed):
    ending, min_area = ["tif", "npy", "vrt", "zarr"][seed % 4], 30 * (seed % 3 == 0)
    options = ["--tile", 64, *["--min-area", min_area] * bool(min_area)]
    _, before = random_series(seed, width=480).label(*options, ending=ending)
    for edits in 1, 2, 2:
        series = random_series(seed, width=480, edits=edits)
        done, labels = series.label(*options, "--update", "--certificate", "proof.npz", ending=ending)
        assert done["status"] == "converged" and series.certified_bound("proof.npz") <= done["bound"] + 0.05
        assert done.get("written_score", done["score"]) == pytest.approx(series.score(labels), abs=1)
        woken = done["update"]["extent"] or {"width": 0}
        assert woken["width"] <= 64 + 256 and not (labels != before)[..., woken["width"] + min_area :].any()
        left = sum(small_patches(one, min_area, pins != HOLE) for one, pins in zip(labels, series.pins, strict=True))
        assert left == done.get("unmerged_patches", 0)
        last, before = before, labels
    assert done["update"]["changed_tiles"] == 0 and (labels == last).all()


def label(*classes, options=(), output="maps/{date}/map.tif"):
    inputs = [write_flat(f"{2020 + date}.tif", label) for date, label in enumerate(classes)]
    return jobs.run("label", *inputs, *write_rules(house=["land", "water"]), *options, "-o", output)


def shown(dates, folder="maps"):
    return [int(read(f"{folder}/{2020 + date}/map.tif").max()) for date in range(dates)]


def test_an_update_needs_the_maps_and_the_settings_of_one_run():
    jobs.output_of(label(0, 0, 0))
    assert "--change-cost 1.5" in label(0, 0, 0, options=["--update", "--change-cost", 2]).stderr
    assert "--dates" in label(0, 0, 0, 0, options=["--update"]).stderr
    alone = "label", "2020.tif", "--scores", "logits", "--trust-input", "--update", "-o", "maps/2020/map.tif"
    assert "cannot be updated" in rasters.refusal(*alone)
    jobs.output_of(label(0, 0, 1, options=["--hold", 2020]))
    assert "not written together" in label(0, 0, 0, options=["--update"]).stderr
    jobs.output_of(label(0, 1, 1, options=["--hold", 2020, "--update"]))
    assert shown(3) == [0, 1, 1]
    section = max(Path("maps/2021").glob(".seamline/*/extras/*/0-0"), key=lambda it: it.stat().st_mtime_ns)
    section.write_bytes(section.read_bytes()[:-1])
    assert "damaged" in label(0, 1, 1, options=["--hold", 2020, "--update"]).stderr


def test_an_update_tells_of_undone_pins_and_refuses_an_edited_date():
    def update(*columns):
        pins = np.full((30, 40), HOLE, np.uint8)
        pins[7, columns] = 2
        return label(0, 0, options=["--update", "--pins", f"2021={rasters.write('pins.tif', pins)}"])

    jobs.output_of(label(0, 0))
    runs = [update(3), update(3, 9), update(9)]
    assert [(run.returncode, "undoes corrections" in run.stderr) for run in runs] == [(0, False), (0, False), (0, True)]
    shutil.copytree("maps", "copy")
    jobs.output_of(label(0, 0, options=["--update"], output="copy/{date}/map.tif"))
    write_flat("maps/2021/map.tif", 1)
    assert "edited" in update(9).stderr


def test_a_restore_brings_back_all_dates_or_none():
    jobs.output_of(label(0, 0, options=["--change", "maps/change.tif"]))
    jobs.output_of(label(0, 1, 1, options=["--change", "maps/change.tif"]))
    Path("maps").rename("moved")
    assert "2022/map.tif stays" in jobs.run("versions", "moved/2021/map.tif", "--restore", 1).stderr
    assert shown(3, "moved") == [0, 0, 1] and not rasters.read("moved/change.tif").any()
    Path("moved").rename("maps")
    jobs.output_of(label(1, 1, options=["--update"]))
    for _ in range(2):
        jobs.output_of(label(1, 1, options=["--hold", 2020]))
    refusal = jobs.run("versions", "maps/2020/map.tif", "--restore", 3)
    assert refusal.returncode == 2 and "no longer has" in refusal.stderr and shown(2) == [1, 1]


@needs_strace
def test_a_killed_restore_is_finished_for_all_dates_or_for_none():
    outcomes = set()
    for call in range(1, 30):
        for classes in (0, 0), (1, 1):
            jobs.output_of(label(*classes, output=f"{call}/{{date}}/map.tif"))
        tracer = "strace", "-f", "-qq", "-o", "/dev/null", "--trace=renameat2"
        restore = jobs.command("versions", f"{call}/2021/map.tif", "--restore", 1)
        killed = subprocess.run([*tracer, f"--inject=renameat2:signal=KILL:when={call}", *restore], capture_output=True)
        jobs.succeed("versions", f"{call}/2020/map.tif")
        outcomes.add(tuple(shown(2, call)))
        if killed.returncode == 0:
            break
    assert outcomes == {(0, 0), (1, 1)}
