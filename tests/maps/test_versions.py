"""What an output replaces is kept, some things need --overwrite, and an answer that cannot be written is not lost."""

import json
import os
import re
import shutil
import stat
import subprocess
import tempfile
import uuid
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr
from PIL import Image

import corpus
import jobs
import rasters
import stores
from bucket import Bucket, error
from rasters import LOGITS
from writers import (
    BYTES,
    EARLIER,
    FIRST,
    LATER,
    SCORES,
    SECONDS,
    first_category,
    holds,
    leftovers,
    legend,
    needs_strace,
    overtake,
    run,
    succeed,
    versions,
    views,
)  # fmt: skip

pytestmark = pytest.mark.filterwarnings("ignore")
MAPS = ["map.tif", "map.vrt", "map.zarr"]


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FIRST, EARLIER, LATER)}


@pytest.fixture
def bucket(tmp_path):
    server = Bucket(tmp_path)
    with stores.serving(server):
        yield server


@pytest.fixture(params=["disk", "store"])
def site(request, bucket, tmp_path, monkeypatch):
    """Where outputs go, and what gives a folder with the files that are there now."""
    for variable, value in bucket.env.items():
        monkeypatch.setenv(variable, value)
    if request.param == "disk":
        return tmp_path, lambda: tmp_path
    return "s3://bucket", lambda: bucket.download(tmp_path / uuid.uuid4().hex)


def kept(out, **options):
    return {version["version"]: version["kept"] for version in versions(out, **options)}


@pytest.mark.parametrize("name", MAPS)
def test_a_map_is_kept_until_the_next_and_can_be_brought_back(name, site, labels, tmp_path):
    out, now = f"{site[0]}/{name}", site[1]
    for model, word in [(FIRST, "first"), (EARLIER, "old"), (LATER, "new")]:
        succeed("label", model, *legend(tmp_path / "legend.json", word), "-o", out)
    assert kept(out) == {"2": "previous", "3": "current"}
    assert "only 2, 3" in rasters.refusal("versions", out, "--restore", 1)
    for number, model, word in [(2, EARLIER, "old"), (3, LATER, "new")]:
        succeed("versions", out, "--restore", number)
        assert holds(now() / name, labels[model])
        assert name == "map.zarr" or first_category(now() / name) == f"{word}0"
    assert kept(out) == {"4": "previous", "5": "current"} and not leftovers(now())


@pytest.mark.parametrize(
    "command",
    [
        "label mosaic:9x9,seed={} -o a.npy",
        "label mosaic:9x9,seed={} -o a.png",
        "label regions:40,seed={},labels=3 -o a.MAP",
        "marginals mosaic:9x9,seed={} --max-rounds 1 -o a.npy",
        "learn scenes:1x32x32,seed={},labels=3 --labels 3 --max-rounds 2 -o a.json",
        "label mosaic:9x9,seed={} -o a.npy --certificate a.npz",
        "label mosaic:9x9,seed={} -o a.npy --confidence a.tif",
    ],
)
def test_every_kind_of_output_has_versions(command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    out, contents = Path(command.split()[-1]), []
    for seed in (1, 2):
        succeed(*command.format(seed).split())
        contents.append(out.read_bytes())
    succeed("versions", out, "--restore", 1)
    assert contents[1] != out.read_bytes() == contents[0]


@pytest.mark.parametrize("name", [*MAPS, "map.png"])
def test_a_raster_that_we_did_not_write_needs_overwrite_and_is_kept_for_good(name, tmp_path):
    out, photograph = tmp_path / name, BYTES[:3]
    {
        ".tif": lambda: rasters.write(out, photograph),
        ".vrt": lambda: rasters.write_mosaic(out, photograph, [40], []),
        ".zarr": lambda: zarr.create_array(out, data=photograph),
        ".png": lambda: Image.fromarray(np.moveaxis(photograph, 0, 2)).save(out),
    }[out.suffix]()

    def content():
        return {path: path.read_bytes() for path in [out, *out.rglob("*")] if path.is_file()}

    before = content()
    refused = run("label", FIRST, "--json", "-o", out)
    assert refused.returncode == 2 and "--overwrite" in refused.stderr and not refused.stdout
    assert content() == before and not (tmp_path / ".seamline").exists()
    assert "is kept as" in succeed("label", FIRST, "-o", out, "--overwrite")
    for model in (EARLIER, LATER):
        succeed("label", model, "-o", out)
    assert kept(out) == {"0": "set_aside", "2": "previous", "3": "current"}
    succeed("versions", out, "--restore", 0)
    assert content() == before
    assert "--overwrite" in rasters.refusal("label", FIRST, "-o", out)


@pytest.mark.parametrize("name", MAPS)
@pytest.mark.parametrize("part", ["window", "window without a georeference", "cropped input"])
def test_a_part_replaces_the_whole_map_only_with_overwrite(name, part, site, tmp_path):
    out, now = f"{site[0]}/{name}", site[1]
    whole = ["mosaic:90x100"] if "without" in part else [rasters.write(tmp_path / "a.tif", SCORES), *LOGITS]
    cropped = [rasters.write(tmp_path / "b.tif", SCORES[:, :16, :16]), *LOGITS]
    small = [*whole, "--window", "8,8,16x16"] if "window" in part else cropped
    succeed("label", *whole, "-o", out)
    assert "--overwrite" in rasters.refusal("label", *small, "-o", out)
    assert views(now() / name)[0].shape == (90, 100)
    succeed("label", *small, "-o", out, "--overwrite")
    assert all(view.shape == (16, 16) for view in views(now() / name))
    succeed("versions", out, "--restore", 1)
    assert holds(now() / name, jobs.label(*whole).labels)


@pytest.mark.parametrize("name", [*MAPS, "map.npy"])
def test_an_edited_map_is_set_aside_though_its_times_were_put_back(name, labels, tmp_path):
    succeed("label", FIRST, "-o", out := tmp_path / name)
    times = {path: path.stat() for path in tmp_path.rglob("*")}
    edited = labels[FIRST].copy()
    edited[0, 0] ^= 1
    if name == "map.npy":
        np.load(out, "r+")[0, 0] ^= 1
    elif name == "map.zarr":
        zarr.open_array(out / "labels", mode="r+")[0, 0] = edited[0, 0]
    else:
        file = next(tmp_path.glob("*.pieces/*/0-0.tif"), out)
        with rasterio.open(file, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as raster:
            raster.write(edited, 1)
    for path, was in times.items():
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    for model in (EARLIER, LATER, EARLIER):
        succeed("label", model, "-o", out)
    assert kept(out) == {"1": "set_aside", "3": "previous", "4": "current"}
    succeed("versions", out, "--restore", 1)
    assert holds(out, edited)


@pytest.mark.parametrize("name", ["map.npy", "map.png"])
def test_a_window_replaces_another_in_a_plain_file_but_the_whole_map_only_with_overwrite(name, tmp_path):
    command = ["label", "mosaic:90x100", "-o", tmp_path / name]
    succeed(*command)
    assert "--overwrite" in rasters.refusal(*command, "--window", "8,8,16x16")
    succeed(*command, "--window", "8,8,16x16", "--overwrite")
    succeed(*command, "--window", "50,50,8x8")


def test_a_correction_that_was_saved_without_our_metadata_needs_no_flag(tmp_path):
    model, out = rasters.write(tmp_path / "a.tif", SCORES), tmp_path / "map.tif"
    succeed("label", model, *LOGITS, "-o", out)
    rasters.write(out, np.zeros(SCORES.shape[1:], np.uint8))
    succeed("label", model, *LOGITS, "-o", out)
    assert kept(out) == {"1": "set_aside", "2": "current"}


@pytest.mark.parametrize("name", MAPS)
def test_a_backup_is_no_edit_and_a_copy_of_the_folder_has_its_versions(name, tmp_path):
    (tmp_path / "maps").mkdir()
    succeed("label", FIRST, "-o", tmp_path / "maps" / name)
    shutil.copytree(tmp_path / "maps", tmp_path / "linked", copy_function=os.link)
    shutil.copytree(tmp_path / "maps", tmp_path / "copied", copy_function=shutil.copy)
    for folder in ("maps", "copied"):
        for model in (EARLIER, LATER):
            succeed("label", model, "-o", tmp_path / folder / name)
        assert kept(tmp_path / folder / name) == {"2": "previous", "3": "current"}


@pytest.mark.parametrize("copy", ["backup.vrt", "map.bak", "best.vrt"])
def test_a_copy_of_a_vrt_keeps_its_pieces(copy, labels, tmp_path):
    succeed("label", LATER, "-o", tmp_path / "best.vrt")
    succeed("label", FIRST, "-o", out := tmp_path / "map.vrt")
    shutil.copy(out, tmp_path / copy)
    for model in (EARLIER, LATER, EARLIER):
        succeed("label", model, "-o", out)
    assert holds(tmp_path / copy, labels[FIRST]) and len(os.listdir(tmp_path / "map.vrt.pieces")) == 3


@pytest.mark.parametrize("name", [*MAPS, "map.npy"])
@pytest.mark.parametrize("mode", [0o600, 0o660], ids=["private", "for its group"])
def test_permissions_carry_over_and_close_the_kept_versions_too(name, mode, tmp_path):
    (folder := tmp_path / "maps").mkdir()
    out, classes = folder / name, legend(tmp_path / "legend.json", "class")
    mode |= (mode & 0o444) >> 2 if name == "map.zarr" else 0
    group = 54321 if os.geteuid() == 0 else os.getegid()

    def publish(model):
        subprocess.run(jobs.command("label", model, *classes, "-o", out), check=True, capture_output=True, umask=0o022)

    publish(FIRST), publish(EARLIER)
    out.chmod(mode), os.chown(out, -1, group)
    publish(LATER)
    assert (stat.S_IMODE(out.stat().st_mode), out.stat().st_gid) == (mode, group)
    for file in (path for path in folder.rglob("*") if path.is_file() and path.parent.name != "log"):
        way = [file, *(parent for parent in file.parents if folder in parent.parents)]
        assert any(path.stat().st_mode & 0o007 == 0 for path in way), f"anybody can read {file}"


@pytest.mark.parametrize("name", [*MAPS, "map.npy"])
def test_a_map_that_is_made_private_leaves_no_kept_version_for_others_to_read(name, tmp_path):
    tmp_path.chmod(0o755)
    for model in (FIRST, LATER):
        subprocess.run(
            jobs.command("label", model, "-o", tmp_path / name), check=True, capture_output=True, umask=0o022
        )
    (tmp_path / name).chmod(0o700)
    hidden = [path for path in (tmp_path / ".seamline").rglob("*") if path.is_file() and path.parent.name != "log"]
    assert hidden
    for file in hidden:
        way = [file, *(parent for parent in file.parents if tmp_path in parent.parents)]
        assert any(path.stat().st_mode & 0o077 == 0 for path in way), f"others can read {file}"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to act as other users")
@pytest.mark.parametrize("name", MAPS)
def test_the_members_of_a_group_share_a_folders_logs(name, labels):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        program, out = shutil.copy(jobs.command()[0], folder), Path(folder, name)
        os.chown(folder, 0, 54321), os.chmod(folder, 0o2770)
        for user, model in [(54322, FIRST), (54323, EARLIER), (54322, LATER)]:
            who = {"user": user, "group": user, "extra_groups": [54321], "umask": 0o002, "env": {"TMPDIR": folder}}
            jobs.output_of(subprocess.run([program, "label", model, "-o", str(out)], capture_output=True, **who))
        assert holds(out, labels[LATER]) and kept(out) == {"2": "previous", "3": "current"}


@needs_strace
@pytest.mark.parametrize("name", [*MAPS, "map.npy"])
@pytest.mark.parametrize("lacking", ["linkat", "renameat2", "linkat,renameat2"])
def test_a_file_system_may_lack_hard_links_and_special_renames(name, lacking, labels, tmp_path):
    (folder := tmp_path / "maps").mkdir()
    tracer = ["strace", "-f", "-qq", "-e", f"trace={lacking}", "-e", f"inject={lacking}:error=EPERM"]
    for model in (FIRST, EARLIER, LATER):
        command = jobs.command("label", model, *legend(tmp_path / "legend.json", model), "-o", folder / name)
        process = subprocess.run([*tracer, *command], capture_output=True, text=True, timeout=SECONDS)
        assert process.returncode == 0 and "INJECTED" in process.stderr, process.stderr
        assert holds(folder / name, labels[model])
    assert kept(folder / name) == {"2": "previous", "3": "current"} and not leftovers(folder)


@pytest.mark.parametrize("release", corpus.CONVERTED)
@pytest.mark.parametrize("name", ["label.tif", "label.vrt", "label.zarr"])
def test_a_map_of_an_earlier_release_becomes_version_0(release, name, site, bucket, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    corpus.unpack(release, "inputs", tmp_path)
    old = corpus.unpack(release, "maps", tmp_path)[name]
    bucket.upload(tmp_path / "maps")
    out, now, command = f"{site[0]}/maps/{name}", site[1], old["command"].split()
    assert "only a part" in rasters.refusal(*command, "--window", "0,0,8x8", "-o", out)
    for smoothing in (0.1, 0.2, 0.3):
        succeed(*command, "--smoothing", smoothing, "-o", out)
    assert kept(out) == {"0": "set_aside", "2": "previous", "3": "current"}
    succeed("versions", out, "--restore", 0)
    assert corpus.digest_of_file(now() / "maps" / name) == old["digest"]


@pytest.mark.parametrize("name", MAPS)
def test_a_copy_of_a_folder_can_go_its_own_way_and_be_copied_back(name, labels, tmp_path):
    (here := tmp_path / "here").mkdir()
    succeed("label", FIRST, "-o", here / name)
    there = shutil.copytree(here, tmp_path / "there")
    succeed("label", EARLIER, "-o", there / name)
    shutil.copytree(there, here, ignore=shutil.ignore_patterns(".seamline"), dirs_exist_ok=True)
    for _ in range(3):
        succeed("label", LATER, "-o", here / name)
        assert holds(here / name, labels[LATER])
    succeed("versions", here / name, "--restore", 1)
    assert holds(here / name, labels[EARLIER])


def test_a_log_that_is_copied_over_another_deletes_nothing_that_the_other_kept(tmp_path):
    (here := tmp_path / "here").mkdir(), (there := tmp_path / "there").mkdir()
    succeed("label", FIRST, "-o", here / "map.npy")
    np.load(here / "map.npy", "r+")[0, 0] ^= 1
    edited = (here / "map.npy").read_bytes()
    succeed("label", FIRST, "-o", here / "map.npy")
    for model in (FIRST, EARLIER, LATER):
        succeed("label", model, "-o", there / "map.npy")
    shutil.copytree(there, here, dirs_exist_ok=True)
    succeed("label", FIRST, "-o", here / "map.npy")
    assert Path(versions(here / "map.npy")[0]["path"]).read_bytes() == edited


def test_pieces_without_an_index_are_listed_and_an_index_without_pieces_is_not_brought_back(labels, tmp_path):
    succeed("label", FIRST, "-o", out := tmp_path / "map.vrt")
    out.unlink()
    succeed("label", EARLIER, "-o", out)
    assert kept(out) == {"-": "only_pieces", "2": "current"}
    shutil.rmtree(tmp_path / "map.vrt.pieces")
    succeed("label", LATER, "-o", out)
    assert "have been removed" in rasters.refusal("versions", out, "--restore", 2) and holds(out, labels[LATER])


def test_nothing_is_written_among_the_kept_versions(tmp_path):
    for model in (FIRST, EARLIER):
        succeed("label", model, "-o", tmp_path / "map.tif")
    assert "part of a map" in rasters.refusal("label", LATER, "-o", versions(tmp_path / "map.tif")[0]["path"])


def test_a_damaged_log_is_refused_before_any_work(labels, tmp_path):
    succeed("label", FIRST, "-o", out := tmp_path / "map.tif")
    max(tmp_path.glob(".seamline/map.tif/log/*")).write_text("{")
    assert "is damaged" in rasters.refusal("label", LATER, "-o", out) and holds(out, labels[FIRST])
    (tmp_path / ".seamline/map.tif").rename(tmp_path / "old log")
    succeed("label", LATER, "-o", out)


@pytest.mark.parametrize("target", ["map.zarr/labels/0", ".seamline/map.zarr/kept/1-.*/map.zarr/labels/0"])
@pytest.mark.parametrize("answer", ["an error within a 200", "a 200 without a result", "lost"])
def test_no_chunk_is_left_out_for_a_copy_that_was_not_confirmed(target, answer, bucket, labels, tmp_path):
    """With SSE-KMS, and in directory buckets, a copy has another ETag than its source."""
    out, bucket.tag = "s3://bucket/map.zarr", lambda body: uuid.uuid4().hex
    succeed("label", FIRST, "-o", out, env=bucket.env)
    answers = {
        "an error within a 200": lambda _: error(200, "ServiceUnavailable"),
        "a 200 without a result": lambda _: (200, {}, b" "),
        "lost": lambda request: bucket.answer(request) and error(500, "InternalError"),
    }
    met = bucket.once(lambda request: request.source and re.match(target, request.key), answers[answer])
    succeed("label", LATER, "-o", out, env=bucket.env)
    assert met and holds(bucket.download(tmp_path / "later") / "map.zarr", labels[LATER])
    assert kept(out, env=bucket.env) == {"1": "previous", "2": "current"}
    succeed("versions", out, "--restore", 1, env=bucket.env)
    assert holds(bucket.download(tmp_path / "first") / "map.zarr", labels[FIRST])


@pytest.mark.parametrize("name, part", [("map.zarr", "labels/0.1"), ("map.vrt", "0-0.tif")])
def test_nothing_is_committed_if_the_store_has_lost_a_part(name, part, bucket, labels, tmp_path):
    succeed("label", FIRST, "-o", out := f"s3://bucket/{name}", env=bucket.env)
    bucket.once(lambda it: it.command == "PUT" and it.key.endswith(part), lambda _: (200, {"ETag": '"lost"'}, b""))
    assert "is missing" in rasters.refusal("label", LATER, "-o", out, env=bucket.env, code=1)
    assert holds(bucket.download(tmp_path / "after") / name, labels[FIRST])


def saved_files(process):
    assert process.returncode == 1, process.stderr
    return [Path(name) for name in re.search("the answer is saved as (.*)", process.stderr)[1].split(" and ")]


@pytest.mark.parametrize("name", MAPS)
@pytest.mark.parametrize("denied", ["/drafts/", "/log/00000002"], ids=["its parts", "its commit"])
def test_an_answer_that_a_store_refuses_is_saved_on_the_local_disk(name, denied, bucket, labels, tmp_path):
    bucket.meddle = lambda request: request.command != "GET" and denied in request.key and error(403, "AccessDenied")
    outputs = ["-o", f"s3://bucket/{name}", "--confidence", f"s3://bucket/sure/{name}"]
    certificate = ["--certificate", tmp_path / "proof.npz"] if name == "map.tif" else []
    saved, confidence = saved_files(
        run("label", LATER, *outputs, *certificate, env=bucket.env | {"TMPDIR": str(tmp_path)})
    )
    assert holds(saved, labels[LATER]) and confidence.exists() and saved.parent.parent == tmp_path


@needs_strace
def test_a_photograph_that_comes_while_the_job_runs_stays_and_the_answer_is_saved(labels, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    out = tmp_path / "map.tif"
    assert overtake("fsync", 1, ("label", LATER, "-o", out), lambda: rasters.write(out, BYTES[:3]), codes=(1,))
    [saved] = tmp_path.glob("seamline-unpublished-*/map.tif")
    assert holds(saved, labels[LATER]) and np.array_equal(rasters.read(out), BYTES[:3])


def test_listing_the_versions_finishes_an_install_that_broke_off(bucket, labels, tmp_path):
    succeed("label", FIRST, "-o", out := "s3://bucket/map.zarr", env=bucket.env)
    bucket.once(lambda it: it.source and it.key == "map.zarr/.zmetadata", lambda _: error(403, "AccessDenied"))
    assert f"seamline versions {out}" in rasters.refusal("label", LATER, "-o", out, env=bucket.env, code=1)
    assert json.loads(succeed("versions", out, "--json", env=bucket.env).splitlines()[-1])["version"] == "2"
    after = bucket.download(tmp_path / "after")
    assert holds(after / "map.zarr", labels[LATER]) and not leftovers(after)


@pytest.mark.parametrize("umask, mode", [(0o022, 0o755), (0o027, 0o750), (0o077, 0o700)])
def test_pieces_that_are_made_in_a_private_folder_are_as_readable_as_their_index(umask, mode, tmp_path):
    tmp_path.chmod(0o700)
    subprocess.run(jobs.command("label", FIRST, "-o", tmp_path / "map.vrt"), umask=umask, check=True, timeout=SECONDS)
    [folder] = (tmp_path / "map.vrt.pieces").iterdir()
    assert [stat.S_IMODE(path.stat().st_mode) for path in (folder.parent, folder)] == [mode, mode]


@pytest.mark.parametrize("name", ["target", "target.npy"])
def test_an_array_is_written_through_a_link(name, tmp_path):
    link, target = tmp_path / "link.npy", tmp_path / name
    target.write_text("old")
    link.symlink_to(target)
    jobs.succeed("label", "mosaic:2x2,seed=1", "-o", link)
    assert link.is_symlink() and target.read_bytes().startswith(b"\x93NUMPY")
