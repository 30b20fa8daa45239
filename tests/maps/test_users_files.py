"""No output replaces an input, or anything else that the user could not make again."""
import itertools
import os
import shutil
import subprocess
import uuid

import numpy as np
import pytest
import xarray
import zarr

import annotated
import jobs
import rasters
import stores
from rasters import LOGITS
from writers import EARLIER, FIRST, LATER, OTHER, SCORES, SECONDS, TRUTH, first_category, holds, legend, needs_strace, overtake, run, succeed, traced, versions, without_logs

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def s3():
    with stores.s3(uuid.uuid4().hex) as store:
        yield store


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FIRST, EARLIER, LATER)}


@pytest.mark.parametrize("model", ["a.vrt", "parts/*.tif", "files.txt", "guide", "inner VRT", "legend"])
def test_a_command_never_overwrites_a_file_that_it_reads(model, tmp_path):
    """F3."""
    vrt = rasters.write_mosaic(tmp_path / "a.vrt", SCORES, [40], [])
    (tmp_path / "files.txt").write_text("parts/0 0.tif\nparts/40 0.tif\n")
    victim, arguments = tmp_path / "parts/0 0.tif", ("label", tmp_path / model, *LOGITS)
    if model == "guide":
        arguments = ("label", rasters.write(tmp_path / "b.tif", OTHER), *LOGITS, "--guide", vrt)
    elif model == "inner VRT":
        victim, arguments = vrt, ("label", rasters.build_vrt(tmp_path / "outer.vrt", [vrt]), *LOGITS)
    elif model == "legend":
        (scene := tmp_path / "scenes/one").mkdir(parents=True)
        rasters.write(scene / "features.tif", SCORES), rasters.write(scene / "annotations.tif", TRUTH)
        victim = tmp_path / "legend.json"
        arguments = ("learn", scene.parent, *legend(victim, "class", 5), "--max-rounds", 2)
    before = victim.read_bytes()
    process = run(*arguments, "-o", victim)
    assert victim.read_bytes() == before, f"exit {process.returncode}, and the input is gone"


def with_mount(source, alias):
    """What to put before a command that is to see a file or a folder twice."""
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', source, alias]
    if not shutil.which("unshare") or subprocess.run([*mounted, "true"], capture_output=True).returncode:
        pytest.skip("needs the right to mount")
    return mounted


def test_an_input_is_known_that_is_mounted_under_another_name(tmp_path):
    """F61."""
    (alias := tmp_path / "alias.tif").touch()
    before = (model := rasters.write(tmp_path / "a.tif", SCORES)).read_bytes()
    process = subprocess.run([*with_mount(model, alias), *jobs.command("label", alias, *LOGITS, "-o", model)], capture_output=True)
    assert model.read_bytes() == before and b"part of the model" in process.stderr


def test_an_input_is_known_in_a_folder_that_is_mounted_twice(tmp_path):
    """F53."""
    (data := tmp_path / "data").mkdir(), (alias := tmp_path / "alias").mkdir()
    mounted = with_mount(data, alias)
    before = rasters.write(data / "a.tif", SCORES).read_bytes()
    label = lambda out: subprocess.run([*mounted, *jobs.command("label", data / "a.tif", *LOGITS, "-o", alias / out)], capture_output=True).returncode
    assert [label("a.tif"), label("b.tif")] == [2, 0] and (data / "a.tif").read_bytes() == before


@needs_strace
def test_an_array_that_is_added_to_a_zarr_at_the_last_moment_is_kept(tmp_path):
    """F54. The writer is frozen at each of its renames, of which the last but one is the exchange."""
    for step in itertools.count(1):
        (folder := tmp_path / str(step)).mkdir()
        succeed("label", FIRST, "-o", out := folder / "map.zarr")
        add = lambda: zarr.create_array(out / "mine", data=TRUTH, zarr_format=2)
        if not overtake("renameat2", step, ("label", LATER, "-o", out), add, codes=(0,)):
            break
        for model in (EARLIER, FIRST):
            succeed("label", model, "-o", out)
        [mine] = folder.glob(".seamline/map.zarr/kept/*/map.zarr/mine")
        assert np.array_equal(zarr.open_array(mine)[:], TRUTH)
    assert step > 4


@pytest.mark.parametrize("name", ["map.tif", "map.zarr"])
def test_a_map_that_is_protected_against_writing_stays(name, labels, tmp_path):
    """F59. Root has to give up its right to write anything."""
    humbled = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []
    for model in (EARLIER, FIRST):
        succeed("label", model, "-o", out := tmp_path / name)
    out.chmod(0o555)
    if not shutil.which("setpriv") or subprocess.run([*humbled, "test", "!", "-w", out], capture_output=True).returncode:
        pytest.skip("needs a process that may not write everything")
    process = subprocess.run([*humbled, *jobs.command("label", LATER, "-o", out)], capture_output=True)
    assert process.returncode == 2 and holds(out, labels[FIRST])
    process = subprocess.run([*humbled, *jobs.command("versions", out, "--restore", 1)], capture_output=True)
    assert b"protected" in process.stderr and holds(out, labels[FIRST])


@pytest.mark.parametrize("name", [" map.vrt", "a\\b.vrt", "a b&<c>%20#?.vrt"])
def test_a_vrt_of_an_odd_name_opens_or_is_refused(name, labels, tmp_path):
    """F60."""
    assert run("label", FIRST, "-o", tmp_path / name).returncode == 2 or holds(tmp_path / name, labels[FIRST])


def test_an_input_in_a_bucket_is_never_overwritten_however_it_is_spelt(s3, tmp_path):
    """F3."""
    before = rasters.write(tmp_path / "a.tif", SCORES).read_bytes()
    s3.upload(tmp_path)
    assert run("label", f"{s3.url}/a.tif", *LOGITS, "-o", f"{s3.url}/a.tif", env=s3.env()).returncode == 2
    name = f"/vsis3/{s3.bucket}/a.tif"
    process = run("label", name, *LOGITS, "-o", name, env=s3.env())
    assert (s3.download(tmp_path / "after") / "a.tif").read_bytes() == before, f"exit {process.returncode}, and the input is gone"


@pytest.mark.parametrize("output", ["-o", "--confidence", "--certificate"])
def test_a_file_of_a_mosaic_is_known_through_any_link(output, tmp_path):
    """F3, K4. The mosaic names a link to the file, and the output names the file through a link to its folder."""
    for folder in ("tiles", "chosen"):
        (tmp_path / folder).mkdir()
    before = (tile := rasters.write(tmp_path / "tiles/a.tif", SCORES)).read_bytes()
    (tmp_path / "chosen/b.tif").symlink_to(tile)
    (tmp_path / "alias").symlink_to("tiles")
    outputs = {"-o": tmp_path / "map.npy", output: tmp_path / "alias/a.tif"}
    why = rasters.refusal("label", tmp_path / "chosen/*.tif", *LOGITS, *(word for pair in outputs.items() for word in pair))
    assert "part of the model" in why and tile.read_bytes() == before


@pytest.mark.parametrize("victim", ["legend.json", "held-out/00/annotations.npy", "train/00/annotations.npy"])
def test_learning_never_replaces_its_own_input(victim, tmp_path):
    """N1. Only the weights that it starts from may be replaced."""
    for folder in ("train", "held-out"):
        annotated.write([(np.moveaxis(SCORES, 0, 2), TRUTH)], tmp_path / folder)
    command = ("learn", tmp_path / "train", *legend(tmp_path / "legend.json", "class", 5), "--max-rounds", 2)
    before = (tmp_path / victim).read_bytes()
    rasters.refusal(*command, "--validate", tmp_path / "held-out", "-o", tmp_path / victim)
    assert (tmp_path / victim).read_bytes() == before
    succeed(*command, "-o", tmp_path / "w.json")
    succeed(*command, "--weights", tmp_path / "w.json", "-o", tmp_path / "w.json")


@pytest.mark.parametrize("where", ["disk", "bucket"])
@pytest.mark.parametrize("how", ["added to our map", "a copy that kept our attributes"])
def test_replacing_a_zarr_keeps_the_users_own_arrays(where, how, s3, tmp_path):
    """F4."""
    model, out = rasters.write(tmp_path / "a.tif", SCORES), tmp_path / "files/map.zarr"
    out.parent.mkdir()
    survey = xarray.Dataset({"field_survey": (("y", "x"), TRUTH)})
    if how == "added to our map":
        succeed("label", model, *LOGITS, "-o", out)
        survey.assign_attrs(xarray.open_zarr(out, chunks=None).attrs).to_zarr(out, mode="a", zarr_format=2)
    else:
        succeed("label", model, *LOGITS, "-o", tmp_path / "ours.zarr")
        xarray.open_zarr(tmp_path / "ours.zarr", chunks=None).drop_vars("labels").assign(survey).to_zarr(out, zarr_format=2)
    s3.upload(out.parent)
    process = run("label", model, *LOGITS, "-o", out if where == "disk" else f"{s3.url}/map.zarr", env=s3.env())
    folder = out.parent if where == "disk" else s3.download(tmp_path / "after")
    assert process.returncode == (0 if how == "added to our map" else 2)
    [after] = folder.glob(".seamline/map.zarr/kept/*/map.zarr" if process.returncode == 0 else "map.zarr")
    assert (after / "field_survey/0.0").exists(), f"exit {process.returncode}, and the user's array is gone"
    assert (zarr.open_array(after / "field_survey", mode="r")[:] == TRUTH).all()


def test_a_store_that_appears_while_the_job_runs_is_not_replaced(s3, tmp_path):
    """F4. On a disk that is noticed."""
    xarray.Dataset({"field_survey": (("y", "x"), TRUTH)}).to_zarr(tmp_path / "files/map.zarr", zarr_format=2)
    uploads = [lambda: s3.upload(tmp_path / "files")]

    def when_the_first_chunk_is_written(method, path):
        if method == "PUT" and "/labels/" in path and uploads:
            uploads.pop()()

    with stores.serving(stores.Proxy(s3.port, when_the_first_chunk_is_written)) as port:
        process = run("label", LATER, "-o", f"{s3.url}/map.zarr", env=s3.env(port))
    assert not uploads and "map.zarr/field_survey/0.0" in s3.keys(), f"exit {process.returncode}, and the user's array is gone"


def test_a_zarr_that_the_user_has_corrected_and_saved_is_set_aside(tmp_path):
    """F4. It has our attributes and only our names."""
    model, out = rasters.write(tmp_path / "a.tif", SCORES), tmp_path / "corrected.zarr"
    succeed("label", model, *LOGITS, "-o", tmp_path / "map.zarr")
    data = xarray.open_zarr(tmp_path / "map.zarr", chunks=None).load()
    data.labels[:] = TRUTH
    data.to_zarr(out, zarr_format=2)
    for _ in range(3):
        succeed("label", model, *LOGITS, "-o", out)
    assert versions(out)[0]["kept"] == "set_aside"
    succeed("versions", out, "--restore", 0)
    assert holds(out, TRUTH)


@pytest.mark.parametrize("where", ["disk", "bucket"])
def test_a_vrt_that_was_renamed_keeps_its_pieces(where, labels, s3, tmp_path):
    """F14. `mv map.vrt yesterday.vrt` gives a map that opens, and tonight's job writes map.vrt again."""
    out = tmp_path / "map.vrt" if where == "disk" else f"{s3.url}/map.vrt"
    folder = lambda name: tmp_path if where == "disk" else s3.download(tmp_path / name)
    succeed("label", EARLIER, "-o", out, env=s3.env())
    if where == "disk":
        out.rename(tmp_path / "yesterday.vrt")
    else:
        s3.client.copy_object(Bucket=s3.bucket, Key="yesterday.vrt", CopySource=f"{s3.bucket}/map.vrt")
        s3.client.delete_object(Bucket=s3.bucket, Key="map.vrt")
    assert holds(folder("before") / "yesterday.vrt", labels[EARLIER])
    run("label", LATER, "-o", out, env=s3.env())
    assert holds(folder("after") / "yesterday.vrt", labels[EARLIER]), "yesterday's map has lost its pieces"


@needs_strace
def test_the_pieces_of_a_replaced_vrt_go_even_if_its_successor_is_killed(labels, tmp_path):
    """F14. Pieces that no index names are kept, so the writer that replaces an index must say whose they were."""
    out = tmp_path / "map.vrt"
    succeed("label", FIRST, "-o", out)
    [old] = (tmp_path / "map.vrt.pieces").iterdir()
    succeed("label", LATER, "-o", out)
    command = traced("/^unlink", "signal=KILL", "label", EARLIER, "-o", out)
    subprocess.run([command[0], "-P", old, *command[1:]], capture_output=True, timeout=SECONDS)
    assert holds(out, labels[EARLIER]) and (old / "0-0.tif").exists(), "the fault did not strike"
    succeed("label", LATER, "-o", out)
    assert len(list((tmp_path / "map.vrt.pieces").iterdir())) == 2 and not old.exists()


def test_no_vrt_takes_the_pieces_of_an_input_with_it(labels, tmp_path):
    """F42. A copy of an index shares its pieces, and one that was renamed has them to itself."""
    succeed("label", EARLIER, "-o", out := tmp_path / "map.vrt")
    (pins := tmp_path / "pins.vrt").write_bytes(out.read_bytes())
    assert "part of the model" in rasters.refusal("label", LATER, "--pins", pins, "-o", out)
    out.unlink()
    succeed("label", LATER, "--pins", pins, "-o", out)
    assert holds(pins, labels[EARLIER])


def test_a_folder_with_the_name_of_a_sidecar_stays(tmp_path):
    """F43."""
    (tmp_path / "map.tif.ovr").mkdir()
    (kept := tmp_path / "map.tif.ovr/notes.txt").write_text("the only copy")
    run("label", LATER, "-o", tmp_path / "map.tif")
    assert kept.exists()


def test_a_vrt_through_a_link_is_whole(labels, tmp_path):
    """F15."""
    (tmp_path / "maps").mkdir()
    succeed("label", EARLIER, "-o", tmp_path / "maps/map.vrt")
    (link := tmp_path / "latest.vrt").symlink_to("maps/map.vrt")
    assert holds(link, labels[EARLIER])
    has_succeeded = run("label", LATER, "-o", link).returncode == 0
    assert holds(link, labels[LATER if has_succeeded else EARLIER]), "exit 0, and GDAL cannot read the map"


def test_a_tif_through_a_link_has_its_class_names_by_its_own_name(tmp_path):
    """GDAL looks for the sidecar of a link beside the link, where none may be left."""
    (tmp_path / "maps").mkdir()
    succeed("label", FIRST, "-o", real := tmp_path / "maps/map.tif")
    (link := tmp_path / "latest.tif").symlink_to("maps/map.tif")
    for word in ("old", "new"):
        succeed("label", LATER, *legend(tmp_path / "legend.json", word), "-o", link)
        assert (first_category(link), first_category(real)) == (None, f"{word}0")
    succeed("label", LATER, "-o", link)
    assert first_category(link) is first_category(real) is None


def test_a_confidence_inside_out_is_not_lost(tmp_path):
    """F19."""
    out = tmp_path / "map.zarr"
    succeed("label", EARLIER, "-o", out)
    process = run("label", LATER, "-o", out, "--confidence", out / "confidence.tif")
    assert process.returncode != 0 or (out / "confidence.tif").exists(), f"it said {process.stdout.splitlines()[-1]!r}"


def contents(s3):
    return {key: s3.client.get_object(Bucket=s3.bucket, Key=key)["Body"].read() for key in without_logs(s3.keys())}


@pytest.mark.parametrize("index", ["removed", "spoilt", "whole"])
def test_a_refused_command_deletes_nothing_of_a_zarr_in_a_store(index, s3, tmp_path):
    """F93. xarray reads a map without its `.zmetadata`."""
    out = f"{s3.url}/map.zarr"
    succeed("marginals", rasters.write(tmp_path / "in.tif", SCORES), *LOGITS, "-o", out, env=s3.env())
    s3.client.put_object(Bucket=s3.bucket, Key="map.zarr/pam.aux.xml", Body=b"<PAMDataset/>")
    if index == "removed":
        s3.client.delete_object(Bucket=s3.bucket, Key="map.zarr/.zmetadata")
    elif index == "spoilt":
        s3.client.put_object(Bucket=s3.bucket, Key="map.zarr/.zmetadata", Body=b"{,")
    before = contents(s3)
    for model in (tmp_path / "typo.tif", f"{out}/marginals"):
        assert run("label", model, *LOGITS, "-o", out, env=s3.env()).returncode == 2
        assert contents(s3) == before


def test_nor_does_one_that_fails_while_it_writes(s3):
    """F93."""
    out = f"{s3.url}/map.zarr"
    succeed("label", FIRST, "-o", out, env=s3.env())
    s3.client.delete_object(Bucket=s3.bucket, Key="map.zarr/.zmetadata")
    before = contents(s3)
    with stores.serving(stores.Proxy(s3.port, lambda method, path: "deny" if method == "PUT" and "/labels/" in path else None)) as port:
        assert run("label", LATER, "-o", out, env=s3.env(port)).returncode == 1
    assert contents(s3) == before
