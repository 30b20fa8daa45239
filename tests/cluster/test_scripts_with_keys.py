"""A script of several commands with keys is run again."""

import numpy as np
import pytest

import jobs
import rasters
import rig


def script_of(cluster, folder):
    """Gives a function that runs one step on the same scores."""
    rasters.write(folder / "scores.tif", np.random.default_rng(1).normal(size=(4, 96, 96)).astype(np.float32))
    common = (folder / "scores.tif", *rasters.LOGITS, "--tile", 32, "--cluster", cluster.folder)

    def step(key, *options):
        rig.succeed("label", *common, "--key", folder.name + key, *options)
        rig.succeed("watch", folder.name + key, "--cluster", cluster.folder)

    return step


def pins(folder, count):
    pinned = np.full((1, 96, 96), 255, np.uint8)
    for number in range(count):
        pinned[0, 40 * number : 40 * number + 20, :20] = number + 1
    rasters.write(folder / f"pins{count}.tif", pinned)
    return "--update", "--pins", folder / f"pins{count}.tif"


@pytest.mark.parametrize(
    ("how", "updates"), [(["--detach"], 1), ([], 1), (["--detach"], 2), ([], 2), (["--upload"], 2)]
)
def test_a_map_and_its_corrections(up, tmp_path, how, updates):
    step, out = script_of(up(3, "--allow-write", tmp_path), tmp_path), tmp_path / "map.tif"
    steps, maps = [(), *(pins(tmp_path, count + 1) for count in range(updates))], []
    for _ in range(2):
        for number, options in enumerate(steps):
            step(str(number), *options, *how, "-o", out)
        maps.append(out.read_bytes())
    assert maps[0] == maps[1]


@pytest.mark.parametrize("how", [["--upload"], []])
def test_one_steps_map_is_the_next_ones_input(up, tmp_path, how):
    step = script_of(up(3, "--allow-write", tmp_path), tmp_path)
    for _ in range(2):
        step("first", "-o", tmp_path / "first.tif")
        step("second", "--previous", tmp_path / "first.tif", *how, "-o", tmp_path / "second.tif")


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr", "npy"])
def test_a_script_with_state_folders_leaves_its_files_alone_until_they_are_gone(tmp_path, ending):
    rasters.write(tmp_path / "scores.tif", np.random.default_rng(1).normal(size=(4, 96, 96)).astype(np.float32))
    out, confidence = tmp_path / f"map.{ending}", tmp_path / "confidence.tif"
    label = "label", tmp_path / "scores.tif", *rasters.LOGITS, "--tile", 32, "-o", out, "--confidence", confidence
    steps = [(), pins(tmp_path, 1), pins(tmp_path, 2)]

    def run_script():
        for number, options in enumerate(steps):
            ran = jobs.run(*label, *options, "--state", tmp_path / f"state{number}")
            assert ran.returncode == 0 and "undoes" not in ran.stderr, ran.stderr
        return rig.succeed("versions", out), out.stat().st_mtime_ns, confidence.stat().st_mtime_ns

    before = run_script()
    assert run_script() == before
    confidence.unlink()
    refused = jobs.run(*label, "--state", tmp_path / "state0")
    assert refused.returncode == 2 and "would undo the updates" in refused.stderr
    assert out.stat().st_mtime_ns == before[1]
    out.rename(tmp_path / f"moved.{ending}")
    rig.succeed(*label, "--state", tmp_path / "state0")
    assert out.exists() and confidence.exists()


def test_a_new_key_starts_the_map_afresh_and_other_pins_are_no_repeat(up, tmp_path):
    cluster, out = up(3, "--allow-write", tmp_path), tmp_path / "map.tif"
    step = script_of(cluster, tmp_path)
    step("map", "-o", out)
    uncorrected = out.read_bytes()
    for count in (1, 2):
        step(f"pins{count}", *pins(tmp_path, count), "-o", out)
    common = tmp_path / "scores.tif", *rasters.LOGITS, "--tile", 32, "--cluster", cluster.folder, "-o", out
    refused = jobs.run("label", *common, "--key", tmp_path.name + "pins1", *pins(tmp_path, 3))
    assert refused.returncode == 2 and "that key belongs to job" in refused.stderr
    assert out.read_bytes() != uncorrected
    step("anew", "-o", out)
    assert out.read_bytes() == uncorrected


def test_one_steps_marginals_are_the_next_ones_input(up, tmp_path):
    on_cluster = "--cluster", up(3, "--allow-write", tmp_path).folder
    rasters.write(tmp_path / "scores.tif", np.random.default_rng(1).normal(size=(4, 48, 48)).astype(np.float32))
    written = []
    for _ in range(2):
        rig.succeed(
            "marginals", tmp_path / "scores.tif", *rasters.LOGITS, "-o", tmp_path / "p.tif", "--key", "a", *on_cluster
        )
        rig.succeed(
            "label",
            tmp_path / "p.tif",
            "--scores",
            "probabilities",
            "-o",
            tmp_path / "map.tif",
            "--key",
            "b",
            *on_cluster,
        )
        written.append((tmp_path / "p.tif").stat().st_mtime_ns)
    assert written[0] == written[1]
