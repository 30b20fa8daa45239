"""A user's job replaces only what was published for that user, and what anybody has edited is kept."""
import contextlib
import fnmatch
import itertools
import json
import os
import re
import shutil
import threading
import urllib.parse

import numpy as np
import pytest
import rasterio
import rasterio.shutil
import zarr

import corpus
import jobs
import rasters
import rig
import stores
import vouching
from users import add, ask, revoke, state, submit, within

KEYS = map(str, itertools.count())
LEARNING = {"goal": "learn", "model": "scenes:2x32x32,labels=3", "config": {"labels": 3, "max_rounds": 2}}


@pytest.fixture
def out(tmp_path):
    (tmp_path / "results").mkdir()
    return tmp_path / "results"


def request_for(path, seed=1, **output):
    work = LEARNING if str(path).endswith((".json", ".pdf", ".xml")) else {"model": f"mosaic:64x64,seed={seed}"}
    return work | {"key": next(KEYS), "output": {"path": str(path)} | output}


def ending(cluster, job, node=0):
    assert within(rig.HANG_SECONDS, lambda: state(cluster, job, node) in ("done", "failed"))
    return state(cluster, job, node)


def publish(cluster, token, path, seed=1, node=0, **output):
    """How a job with this output ends, or else that it is refused."""
    request = request_for(path, seed, **output)
    send = lambda: ask(cluster.addresses()[node], token, "POST", "jobs", request)
    status, text = rig.until(lambda: (answer := send())[0] not in (None, 503) and answer, "an answer")
    if status != 200:
        assert status == 422 and b"name another output" in text, text
        return "refused"
    return ending(cluster, json.loads(text)["job"], node)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def visible(folder):
    return {file: content for file, content in contents(folder).items() if ".seamline" not in file.parts}


def objects(store):
    return {key: store.client.get_object(Bucket=store.bucket, Key=key)["Body"].read() for key in store.keys()}


def assert_edit_is_set_aside(look, edit, publish_again):
    """A version of our own would be deleted by the second commit after it."""
    published = look()
    edit()
    changes = {content for name, content in look().items() if content != published.get(name)}
    assert changes
    for _ in range(2):
        publish_again()
    assert changes <= set(look().values())


def up_with_all_voters(up, *options):
    """One that outlasts the loss of its leader together with its publisher."""
    cluster = up(5, *options)
    cluster.voters()
    return cluster


def kill_leader_and_publisher(cluster):
    """Gives the number of a node that is left."""
    cluster.kill(*(victims := cluster.leader_and_publisher()))
    return next(at for at, name in enumerate(cluster.pids) if name not in victims)


def test_a_user_replaces_their_own_files_and_nobody_elses(up, out):
    cluster = up(1, "--allow-write", out)
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    names = ["map.tif", "map.vrt", "map.zarr", "map.npy", "map.png", "weights.json"]
    assert {publish(cluster, alice, out / name) for name in names} == {"done"}
    assert publish(cluster, alice, out / "second.tif", confidence=f"{out}/sure.tif") == "done"
    (out / "plain.zarr").mkdir()
    assert publish(cluster, alice, out / "plain.zarr/map.zarr") == "done"
    (out / "thesis.pdf").write_bytes(b"the only copy")
    (out / "link.tif").symlink_to("map.tif")
    (out / "alias").symlink_to(".")
    before = contents(out)
    piece = next(out.glob("map.vrt.pieces/*/0-0.tif"))
    others = ["sure.tif", "thesis.pdf", "link.tif", "alias/map.tif", "./map.zarr/", "map.zarr/extra.npy", "map.tif.aux.xml"]
    for path in [*(f"{out}/{name}" for name in names + others), piece, piece.with_name("new.tif")]:
        assert publish(cluster, bob, path, seed=2) == "refused", path
    assert publish(cluster, bob, out / "bob.tif", confidence=f"{out}/map.tif") == "refused"
    assert publish(cluster, alice, out / "thesis.pdf") == "refused"
    assert contents(out) == before

    for job in cluster.ask("jobs"):
        cluster.ask("forget", job["job"])
    revoke(cluster, "alice")
    alice = add(cluster, "alice")
    for seed in (3, 4):
        assert {publish(cluster, alice, out / name, seed) for name in [*names, "link.tif"]} == {"done"}
        assert publish(cluster, alice, out / "second.tif", seed, confidence=f"{out}/sure.tif") == "done"
    assert (out / "map.npy").read_bytes() != before[out / "map.npy"]
    assert publish(cluster, add(cluster, "deputy", "--role", "operator"), out / "thesis.pdf") == "done"


def correct_chunk(path):
    labels = zarr.open_array(path / "labels", mode="r+")
    labels[0, 0] = labels[0, 0] ^ 1


def correct_piece(path):
    with rasterio.open(next(path.parent.glob(f"{path.name}.pieces/*/0-0.tif")), "r+", IGNORE_COG_LAYOUT_BREAK="YES") as piece:
        piece.write(piece.read() ^ 1)


def rewrite_piece(path):
    piece = next(path.parent.glob(f"{path.name}.pieces/*/0-0.tif"))
    rasterio.shutil.copy(piece, piece.with_name("new"), driver="COG")
    piece.with_name("new").replace(piece)


def copy_chunk_over_another(path):
    shutil.copyfile(path / "labels/0.0", path / "labels/0.1")


def correct_piece_and_keep_its_time(path):
    piece = next(path.parent.glob(f"{path.name}.pieces/*/0-0.tif"))
    before = piece.stat()
    correct_piece(path)
    os.utime(piece, ns=(before.st_atime_ns, before.st_mtime_ns))


def add_attribute(path):
    zarr.open_group(path, mode="r+", use_consolidated=False).attrs["note"] = "checked in the field"


def piece_of(path, name="0-0.tif"):
    return next(path.parent.glob(f"{path.name}.pieces/*/{name}"))


def swap_pieces(path):
    one, other = piece_of(path), piece_of(path, "0-1024.tif")
    for old, new in [(one, path.with_name("aside")), (other, one), (path.with_name("aside"), other)]:
        old.rename(new)


def take_piece_from_older_map(path):
    shutil.copy2(piece_of(path.with_stem("older")), piece_of(path))


def take_folder_from_older_map(path):
    """To rename a folder changes no time of its files."""
    own, older = (piece_of(it).parent if it.suffix == ".vrt" else it / "labels" for it in (path, path.with_stem("older")))
    shutil.rmtree(own)
    older.rename(own)


def keeping_its_time(file, edit):
    before, content = file.stat(), file.read_bytes()
    with open(file, "r+b") as opened:
        opened.write(edit(content))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def flip(content):
    return content[:-12] + bytes([content[-12] ^ 1]) + content[-11:]


def recolour_in_both_files(path):
    colour = json.loads((path / "labels/.zattrs").read_text())["class_colors"][0].encode()
    for name in ("labels/.zattrs", ".zmetadata"):
        keeping_its_time(path / name, lambda content: content.replace(colour, b"#123456"))


def move_coordinates(path):
    zarr.open_array(path / "x", mode="r+")[0] += 1


def placed_model(folder, seed=1, **georef):
    """One with a georeference, whose map has several chunks and two pieces of one size."""
    scores = np.random.default_rng(seed).standard_normal((3, 8, 2048), np.float32)
    model = rasters.write(folder / f"scores-{next(KEYS)}.tif", scores, **georef)
    return {"model": str(model), "reading": {"scores": "logits"}}


def publish_model(cluster, token, path, model):
    assert ending(cluster, submit(cluster, token, request_for(path) | model, seconds=rig.HANG_SECONDS)) == "done"


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
@pytest.mark.parametrize(
    "name, edit",
    [
        ("a.zarr", correct_chunk),
        ("a.vrt", correct_piece),
        ("a.vrt", rewrite_piece),
        ("a.zarr", copy_chunk_over_another),
        ("a.zarr", add_attribute),
        ("a.vrt", correct_piece_and_keep_its_time),
        ("a.vrt", swap_pieces),
        ("a.vrt", take_piece_from_older_map),
        ("a.vrt", take_folder_from_older_map),
        ("a.zarr", take_folder_from_older_map),
        ("a.zarr", recolour_in_both_files),
        ("a.zarr", move_coordinates),
        pytest.param("a.zarr", lambda path: keeping_its_time(path / "labels/0.0", flip), id="chunk in place"),
        pytest.param("a.zarr", lambda path: (path / "labels/notes.txt").write_text("mine"), id="file among chunks"),
        pytest.param("a.vrt", lambda path: piece_of(path).with_name("notes.txt").write_text("mine"), id="file among pieces"),
        pytest.param("a.vrt", lambda path: keeping_its_time(path, lambda it: it.replace(b'c4="255"', b'c4="100"')), id="index in place"),
        pytest.param("a.tif", lambda path: keeping_its_time(path, flip), id="tif in place"),
        pytest.param("a.npy", lambda path: keeping_its_time(path, flip), id="npy in place"),
    ],
)
def test_an_edited_map_is_set_aside_for_its_user_and_kept_from_others(up, out, name, edit):
    cluster = up(1, "--allow-write", out)
    alice, path = add(cluster, "alice"), out / name
    publish_model(cluster, alice, path.with_stem("older"), placed_model(out, seed=2))
    publish_model(cluster, alice, path, placed_model(out))
    bob = add(cluster, "bob")

    def publish_again():
        assert publish(cluster, bob, path, overwrite=True) == "refused"
        publish_model(cluster, alice, path, placed_model(out, seed=3))

    def its_files():
        return {file: content for file, content in contents(out).items() if f"/{name}" in str(file)}

    assert_edit_is_set_aside(its_files, lambda: edit(path), publish_again)


def test_a_map_that_was_restored_from_a_backup_is_still_its_users(up, out):
    """F69. No file is then the one that was published."""
    cluster = up(1, "--allow-write", out)
    alice, model = add(cluster, "alice"), placed_model(out)
    for _ in range(2):
        for name in ("a.tif", "a.vrt", "a.zarr", "a.npy"):
            publish_model(cluster, alice, out / name, model)
        for file in contents(out):
            shutil.copy2(file, out / "copy").replace(file)


def edit_object(store, key, edit, source=None):
    content = store.client.get_object(Bucket=store.bucket, Key=source or key)["Body"].read()
    store.client.put_object(Bucket=store.bucket, Key=key, Body=edit(content))


def rename_an_axis(content):
    return content.replace(b'"y"', b'"row"')


@pytest.mark.parametrize(
    "name, key, source, edit",
    [
        ("a.zarr", "a.zarr/labels/0.1", "a.zarr/labels/0.0", bytes),
        ("a.zarr", "a.zarr/labels/0.0", "older.zarr/labels/0.0", bytes),
        ("a.zarr", "a.zarr/.zattrs", "older.zarr/.zattrs", bytes),
        ("a.zarr", "a.zarr/labels/.zattrs", None, rename_an_axis),
        ("a.zarr", "a.zarr/x/0", "a.zarr/y/0", bytes),
        ("a.vrt", "a.vrt.pieces/*/0-0.tif", "a.vrt.pieces/*/0-1024.tif", bytes),
        ("a.vrt", "a.vrt.pieces/*/0-0.tif", None, flip),
    ],
)
def test_an_edited_map_is_set_aside_in_a_store(up, monkeypatch, out, name, key, source, edit):
    with watched_store(monkeypatch, lambda *_: None) as store:
        cluster = up(1, "--allow-write", store.url, "--allow-read", out)
        alice, url = add(cluster, "alice"), f"{store.url}/{name}"
        named = lambda pattern: pattern and fnmatch.filter(store.keys(), pattern)[0]
        publish_model(cluster, alice, f"{store.url}/older.zarr", placed_model(out, seed=2))
        publish_model(cluster, alice, url, placed_model(out))
        assert_edit_is_set_aside(
            lambda: {key: content for key, content in objects(store).items() if "older" not in key},
            lambda: edit_object(store, named(key), edit, named(source)),
            lambda: publish_model(cluster, alice, url, placed_model(out, seed=3)),
        )


def test_an_edit_of_a_zarr_in_a_store_while_a_job_writes_its_chunks_is_kept(up, monkeypatch):
    is_armed, struck = threading.Event(), threading.Event()

    def mischief(store, method, path):
        if is_armed.is_set() and method == "PUT" and "/labels/0" in path and not struck.is_set():
            edit_object(store, "a.zarr/labels/.zattrs", rename_an_axis)
            store.client.put_object(Bucket=store.bucket, Key="a.zarr/labels/notes.txt", Body=b"mine")
            struck.set()

    with watched_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/a.zarr"
        assert publish(cluster, alice, url) == "done"
        is_armed.set()
        assert [publish(cluster, alice, url, seed) for seed in (2, 3)] == ["done", "done"] and struck.is_set()
        kept = objects(store).values()
        assert b"mine" in kept and any(b'"row"' in content for content in kept)


def test_a_piece_that_is_corrected_as_its_index_is_replaced_stays(up, monkeypatch):
    """F69."""
    pieces, struck = [], threading.Event()

    def mischief(store, method, path):
        if pieces and method == "PUT" and path.endswith("/a.vrt") and not struck.is_set():
            edit_object(store, pieces[0], flip)
            struck.set()

    with watched_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/a.vrt"
        assert publish(cluster, alice, url) == "done"
        pieces += fnmatch.filter(store.keys(), "*/0-0.tif")
        assert [publish(cluster, alice, url, seed) for seed in (2, 3)] == ["done", "done"]
        assert struck.is_set() and pieces[0] in store.keys()


@pytest.mark.parametrize("name, ending", [("a b+é.zarr", "labels/0.0"), ("a b+é.vrt", "/0-0.tif")])
def test_a_map_from_which_a_part_was_deleted_is_set_aside(up, monkeypatch, name, ending):
    """F66. `zarr` deletes a chunk that is set to nodata. A store's listing must not make a whole map look like that."""
    with watched_store(monkeypatch, lambda *_: None) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/{name}"
        assert publish(cluster, alice, url, seed=1) == "done"
        (part,) = [key for key in store.keys() if key.endswith(ending)]
        store.client.delete_object(Bucket=store.bucket, Key=part)
        assert [publish(cluster, alice, url, seed) for seed in (2, 3, 4)] == ["done"] * 3
        kept = b"".join(objects(store).values())
        assert b"seed=1" in kept and b"seed=2" not in kept


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
@pytest.mark.parametrize("name", ["map.tif", "map.zarr", "map.vrt"])
def test_to_compute_a_maps_statistics_stops_no_nightly_job(up, out, name):
    """F68. `gdalinfo -stats` does that, and so may a viewer."""
    cluster = up(1, "--allow-write", out)
    alice = add(cluster, "alice")
    assert publish(cluster, alice, out / name) == "done"
    with rasterio.open(out / name) as shown:
        shown.stats()
    assert publish(cluster, alice, out / name, seed=2) == "done"


ALBERS = "+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.123456789012345678 +lat_2=45.5 +datum=WGS84"


def compute_statistics(path):
    before = path.read_bytes()
    with rasterio.open(path) as shown:
        shown.stats()
    assert path.read_bytes() != before


def test_nor_does_it_in_any_usual_crs(up, out):
    """F68. GDAL spells the CRS out."""
    cluster = up(1, "--allow-write", out)
    alice = add(cluster, "alice")
    (out / "legend.json").write_text(json.dumps({"classes": [{"name": name} for name in (" oak & <ash>", "l'\"été\"", "3")]}))
    for crs in ("EPSG:32633", "EPSG:4326", "EPSG:3035", "EPSG:3857", "EPSG:5070", "EPSG:27700", "EPSG:3413", "EPSG:2263", ALBERS):
        model = placed_model(out, crs=crs) | {"output": {"path": f"{out}/map.vrt", "confidence": f"{out}/sure.vrt"}}
        model["reading"]["legend"] = f"{out}/legend.json"
        publish_model(cluster, alice, out / "map.vrt", model)
        compute_statistics(out / "map.vrt")
        compute_statistics(out / "sure.vrt")
    publish_model(cluster, alice, out / "map.vrt", model)


def test_nor_in_a_crs_that_the_input_gives_as_a_proj_string(up, out):
    cluster = up(1, "--allow-write", out)
    alice, model = add(cluster, "alice"), placed_model(out)
    rasterio.shutil.copy(model["model"], out / "scores.vrt", driver="VRT")
    (out / "scores.vrt").write_text(re.sub("<SRS.*</SRS>", f"<SRS>{ALBERS}</SRS>", (out / "scores.vrt").read_text()))
    publish_model(cluster, alice, out / "map.vrt", model | {"model": f"{out}/scores.vrt"})
    compute_statistics(out / "map.vrt")
    assert publish(cluster, alice, out / "map.vrt") == "done"


def test_a_correction_of_an_index_is_seen_beside_its_statistics(up, out):
    """F68."""
    cluster = up(1, "--allow-write", out)
    alice, path = add(cluster, "alice"), out / "map.vrt"
    publish_again = lambda: publish_model(cluster, alice, path, placed_model(out, crs="EPSG:32633"))
    publish_again()
    for old, new in [
        ('"central_meridian",15', '"central_meridian",15.001'),
        ('"EPSG","32633"', '"EPSG","25833"'),
        ('AUTHORITY["EPSG","6326"]', 'TOWGS84[1,2,3,0,0,0,0],AUTHORITY["EPSG","6326"]'),
        ("WGS_1984", "Hartebeesthoek94"),
        (",EAST]", ",WEST]"),
        ('Mapping="1,2"', 'Mapping="2,1"'),
        ("<GeoTransform>", "<GeoTransform>1,"),
        ('c4="255"', 'c4="0"'),
        ("<ColorInterp>", "<NoDataValue>1</NoDataValue><ColorInterp>"),
        ('<MDI key="STATISTICS_MEAN">', '<MDI key="NOTE">checked</MDI><MDI key="STATISTICS_MEAN">'),
        ('<DstRect xOff="0"', '<DstRect xOff="1"'),
        ("</VRTDataset>", "<!-- checked --></VRTDataset>"),
    ]:
        compute_statistics(path)
        assert old in (text := path.read_text())
        assert_edit_is_set_aside(lambda: contents(out), lambda: path.write_text(text.replace(old, new, 1)), publish_again)


def test_a_backup_by_hard_link_stops_no_nightly_job(up, out, tmp_path):
    """S34. The maps are private, and lie in a folder to which anybody may write."""
    out.chmod(0o1777)
    jobs.write_mosaic(tmp_path / "model", 16, 16, seed=1)
    (tmp_path / "legend.json").write_text(json.dumps({"classes": [{"name": f"class {at}"} for at in range(180)]}))
    cluster = up(1, "--allow-write", out)
    alice = add(cluster, "alice")
    for night in range(2):
        for name in ("map.tif", "map.vrt", "map.zarr", "map.npy"):
            request = request_for(out / name) | {"model": f"{tmp_path}/model", "reading": {"legend": f"{tmp_path}/legend.json"}}
            assert ending(cluster, submit(cluster, alice, request)) == "done"
        for file in contents(out):
            file.chmod(0o600)
        shutil.copytree(out, tmp_path / f"backup-{night}", copy_function=os.link)
    assert (out / "map.tif.aux.xml").stat().st_nlink > 1
    request = request_for(out / "other.tif") | {"model": f"{out}/map.tif"}
    assert b"several names" in ask(cluster.addresses()[0], alice, "POST", "jobs", request)[1]


def test_to_have_had_a_name_gives_no_right_to_what_has_it_now(up, out):
    cluster = up(1, "--allow-write", out)
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    assert {publish(cluster, bob, out / name) for name in ("by-hand.npy", "by-job.npy")} == {"done"}
    jobs.succeed("label", "mosaic:64x64,seed=2", "-o", out / "by-hand.npy")
    (out / "by-job.npy").unlink()
    assert publish(cluster, alice, out / "by-job.npy") == "done"
    assert {publish(cluster, bob, out / name) for name in ("by-hand.npy", "by-job.npy")} == {"refused"}


def test_a_file_that_appears_while_a_job_runs_is_kept(up, out):
    cluster = up(3, "--allow-write", out)
    request = request_for(out / "map.tif") | {"model": "mosaic:3000x3000"}
    job = submit(cluster, add(cluster, "bob"), request)
    with cluster.held():
        assert not visible(out), "the job was too quick"
        (out / "map.tif").write_bytes(b"the only copy")
    assert ending(cluster, job) == "failed"
    assert visible(out) == {out / "map.tif": b"the only copy"}
    cluster.ask("fetch", job, "-o", out / "saved.tif")


def test_a_free_name_goes_to_the_job_that_asked_first(up, out, endless):
    cluster = up(1, "--allow-write", out)
    bob = add(cluster, "bob")
    job = cluster.ask("label", *endless, "--detach", "-o", out / "map.tif")[0]["job"]
    assert publish(cluster, bob, out / "map.tif") == "failed"
    cluster.ask("cancel", job)
    assert publish(cluster, bob, out / "map.tif") == "done"


def test_no_user_replaces_an_old_map_that_the_cluster_has_not_published_for_them(up, tmp_path):
    corpus.unpack("0.3.0", "maps", tmp_path)
    cluster = up(1, "--allow-write", out := tmp_path / "maps")
    alice = add(cluster, "alice")
    for path in (out / f"label.{ending}" for ending in ("tif", "vrt", "zarr")):
        assert [publish(cluster, token, path) for token in (alice, cluster.token())] == ["refused", "done"]


def test_a_nightly_job_replaces_its_map_from_before_there_were_owners_which_is_kept(up, tmp_path):
    corpus.unpack("0.2.0", "maps", tmp_path)
    cluster = up(1, "--allow-write", out := tmp_path / "maps")
    alice, bob, before = add(cluster, "alice"), add(cluster, "bob"), set(contents(out).values())
    for ending in ("tif", "vrt", "zarr"):
        outputs = {"path": out / f"label.{ending}", "confidence": f"{out}/label-confidence.{ending}"}
        assert [publish(cluster, token, **outputs) for token in (alice, bob, alice, alice)] == ["done", "refused", "done", "done"]
    assert before <= set(contents(out).values())


def test_no_user_replaces_a_copy_of_a_map_or_a_foreign_raster_even_with_overwrite(up, out):
    cluster = up(1, "--allow-write", out)
    bob = add(cluster, "bob")
    for ending, copy in [("tif", shutil.copy), ("vrt", shutil.copy), ("zarr", shutil.copytree)]:
        jobs.succeed("label", "mosaic:64x64", "-o", out / f"map.{ending}")
        copy(out / f"map.{ending}", out / f"copy.{ending}")
    photograph = rasters.write(out / "photograph.tif", np.zeros((3, 64, 64), np.uint8))
    before = contents(out)
    assert {publish(cluster, bob, path, overwrite=True) for path in [*out.glob("copy.*"), photograph]} == {"refused"}
    assert publish(cluster, cluster.token(), photograph) == "refused" and contents(out) == before
    cluster.ask("watch", cluster.ask("label", "mosaic:64x64", "--detach", "--overwrite", "-o", photograph)[0]["job"])
    assert photograph.read_bytes() != before[photograph] and before[photograph] in contents(out).values()


def test_owners_outlast_a_restart_and_a_recovery(up, out):
    cluster = up(3, "--allow-write", out)
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    assert publish(cluster, alice, out / "map.tif") == "done"
    cluster.ask("forget", cluster.ask("jobs")[0]["job"])
    cluster.kill("n1", "n2", "n3")
    cluster.start("n1", "n2", "n3")
    assert [publish(cluster, token, out / "map.tif", seed=2) for token in (bob, alice)] == ["refused", "done"]
    cluster.kill("n2", "n3")
    cluster.wipe("n2", "n3")
    cluster.recover()
    cluster.start("n2", "n3")
    assert [publish(cluster, token, out / "map.tif", seed=3) for token in (bob, alice)] == ["refused", "done"]


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_an_object_has_an_owner_too(up, monkeypatch, name):
    with stores.s3(f"owners-{next(KEYS)}") as store:
        for variable, value in store.env().items():
            monkeypatch.setenv(variable, value)
        cluster = up(1, "--allow-write", store.url)
        alice, bob, url = add(cluster, "alice"), add(cluster, "bob"), f"{store.url}/{name}"
        assert publish(cluster, alice, url) == "done"
        assert {publish(cluster, bob, spelling, seed=2) for spelling in (url, url.replace("s3://", "/vsis3/"))} == {"refused"}
        assert [publish(cluster, alice, url, seed) for seed in (3, 4)] == ["done", "done"]


def test_a_sidecar_without_its_map_is_kept_from_all_but_its_user(up, out, tmp_path):
    """S24. The names of the classes go into a sidecar, which stays when the map is moved away."""
    cluster = up(1, "--allow-write", out)
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    for name in ("a.tif.aux.xml", "b.vrt.ovr", "c.npy.msk"):
        (out / name).write_bytes(b"the only copy")
    before = contents(out)
    assert {publish(cluster, bob, out / name) for name in ("a.tif", "b.vrt", "c.npy")} == {"refused"}
    assert contents(out) == before

    jobs.write_mosaic(out / "model", 16, 16, seed=1)
    (out / "legend.json").write_text(json.dumps({"classes": [{"name": f"class {at}"} for at in range(180)]}))
    for _ in range(2):
        request = request_for(out / "map.tif") | {"model": f"{out}/model", "reading": {"legend": f"{out}/legend.json"}}
        assert ending(cluster, submit(cluster, alice, request)) == "done"
        (out / "map.tif").rename(tmp_path / "archived.tif")
        assert publish(cluster, bob, out / "map.tif") == "refused"


def test_no_name_makes_a_file_look_absent(up, out):
    """S25. Weights take any name, and go through links."""
    cluster = up(1, "--allow-write", out)
    bob = add(cluster, "bob")
    for link, name in {"a.json": os.fsdecode(b"th\xe8se.pdf"), "b.json": "notes.zarr", "c.json": "back\\slash "}.items():
        (out / name).write_bytes(b"the only copy")
        (out / link).symlink_to(name)
    (out / "empty.json").touch()
    assert publish(cluster, add(cluster, "alice"), out / "map.zarr") == "done"
    (out / "map.zarr").rename(out / "archive")
    (out / "d.zarr").symlink_to("archive")
    before = contents(out)
    for name in ("d.zarr", "a.json", "b.json", "c.json", "empty.json"):
        status, text = ask(cluster.addresses()[0], bob, "POST", "jobs", request_for(out / name, seed=2))
        if status == 200:
            ending(cluster, json.loads(text)["job"])
    assert [file.name for file, content in contents(out).items() if content != before.get(file)] == []


@contextlib.contextmanager
def leader_dying_at_its_commit(up, monkeypatch):
    """Alice's map is in place in a store, which holds back all later requests until the leader and the publisher are killed."""
    is_in_place, is_armed = threading.Event(), threading.Event()
    with stores.s3(f"owners-{next(KEYS)}") as store:

        def mischief(method, path):
            if is_armed.is_set() and "map.vrt" in store.keys():
                is_in_place.set()
                return "hang"

        with stores.serving(stores.Proxy(store.port, mischief)) as port:
            for variable, value in store.env(port).items():
                monkeypatch.setenv(variable, value)
            cluster = up_with_all_voters(up, "--allow-write", store.url)
            alice, url = add(cluster, "alice"), f"{store.url}/map.vrt"
            is_armed.set()
            job = submit(cluster, alice, request_for(url))
            assert is_in_place.wait(rig.HANG_SECONDS)

            def kill_leader():
                node = kill_leader_and_publisher(cluster)
                is_armed.clear()
                return node

            yield cluster, store, alice, job, kill_leader


def test_a_file_is_its_users_though_the_leader_dies_right_after_putting_it_in_place(up, monkeypatch):
    with leader_dying_at_its_commit(up, monkeypatch) as (cluster, store, alice, job, kill_leader):
        bob, url = add(cluster, "bob"), f"{store.url}/map.vrt"
        node = kill_leader()
        assert ending(cluster, job, node) == "done"
        assert [publish(cluster, token, url, seed=2, node=node) for token in (bob, alice)] == ["refused", "done"]


def test_a_file_is_its_users_though_the_job_is_cancelled_and_the_leader_dies_at_its_commit(up, monkeypatch):
    """S26."""
    with leader_dying_at_its_commit(up, monkeypatch) as (cluster, store, alice, job, kill_leader):
        assert ask(cluster.addresses()[0], alice, "POST", f"jobs/{job}/cancel")[0] == 200
        node = kill_leader()
        assert publish(cluster, alice, f"{store.url}/map.vrt", seed=2, node=node) == "done"


def test_a_file_that_is_put_there_between_a_leaders_commit_and_its_successor_is_kept(up, monkeypatch, out):
    """S26, F26."""
    (out / "map.vrt").write_bytes(b"the only copy")
    with leader_dying_at_its_commit(up, monkeypatch) as (cluster, store, _, job, kill_leader):
        store.upload(out)
        assert ending(cluster, job, node := kill_leader()) == "done"
        assert_only_copy_outlasts_later_maps(cluster, store, "map.vrt", node)


def assert_only_copy_outlasts_later_maps(cluster, store, name, node=0):
    assert b"the only copy" in objects(store).values()
    for seed in (5, 6):
        assert publish(cluster, cluster.token(), f"{store.url}/{name}", seed, node, overwrite=True) == "done"
    assert b"the only copy" in objects(store).values()


def assert_ending_is_true(store, name, ended):
    """A file that comes before the commit stays at OUT, and one that comes after it is set aside."""
    assert (ended == "done") == (b"seed=2" in objects(store)[name])


@contextlib.contextmanager
def watched_store(monkeypatch, mischief, heeds_conditions=True):
    """A bucket whose every request is first shown to `mischief(store, method, path)`."""
    with stores.s3(f"owners{next(KEYS)}", heeds_conditions) as store, stores.serving(stores.Proxy(store.port, lambda *it: mischief(store, *it))) as port:
        for variable, value in store.env(port).items():
            monkeypatch.setenv(variable, value)
        yield store


@pytest.mark.parametrize("role", ["user", "operator"])
@pytest.mark.parametrize("is_committed", [False, True], ids=["before its commit", "after it"])
def test_the_next_leader_takes_no_plain_file_for_the_jobs_own(up, monkeypatch, out, role, is_committed):
    """The leader is killed while the confidence is handed over, just before the commit, or is put in place, just before OUT."""
    struck, is_over = threading.Event(), threading.Event()

    def mischief(store, method, path):
        is_time = "sure.vrt" in store.keys() if is_committed else path.endswith("/handover.json") and method == "PUT"
        if is_time and not is_over.is_set():
            struck.set()
            return "hang"

    with watched_store(monkeypatch, mischief) as store:
        cluster = up_with_all_voters(up, "--allow-write", store.url, "--allow-write", out)
        token = add(cluster, "alice", *(("--role", role) if role == "operator" else ()))
        job = submit(cluster, token, request_for(out / "map.npy", confidence=f"{store.url}/sure.vrt"))
        assert struck.wait(rig.HANG_SECONDS) and not (out / "map.npy").exists()
        (out / "map.npy").write_bytes(b"the only copy")
        node = kill_leader_and_publisher(cluster)
        is_over.set()
        if role == "user":
            assert ending(cluster, job, node) == "failed" and (out / "map.npy").read_bytes() == b"the only copy"
            assert ("sure.vrt" in store.keys()) == is_committed
            return
        assert ending(cluster, job, node) == "done"
        for seed in (2, 3):
            jobs.succeed("label", f"mosaic:64x64,seed={seed}", "-o", out / "map.npy")
        assert b"the only copy" in contents(out).values()


@pytest.mark.parametrize("name, last", [("map.tif", "map.tif"), ("map.zarr", "map.zarr/.zattrs"), ("map.zarr", "map.zarr/.zmetadata")])
def test_the_next_leader_knows_the_jobs_own_map(up, monkeypatch, name, last):
    """S26."""
    struck, is_over = threading.Event(), threading.Event()

    def mischief(store, method, path):
        if last in store.keys() and not is_over.is_set():
            struck.set()
            return "hang"

    with watched_store(monkeypatch, mischief) as store:
        cluster = up_with_all_voters(up, "--allow-write", store.url)
        alice, bob, url = add(cluster, "alice"), add(cluster, "bob"), f"{store.url}/{name}"
        job = submit(cluster, alice, request_for(url))
        assert struck.wait(rig.HANG_SECONDS)
        node = kill_leader_and_publisher(cluster)
        is_over.set()
        assert ending(cluster, job, node) == "done"
        assert not [key for key in store.keys() if "/drafts/" in key] and last.replace(".zattrs", ".zmetadata") in store.keys()
        assert [publish(cluster, token, url, seed=2, node=node) for token in (bob, alice)] == ["refused", "done"]


def test_the_next_leader_takes_no_map_without_its_sidecar_for_published(up, monkeypatch, out):
    """H37. The names of the classes are put in place after the map."""
    struck, is_over = threading.Event(), threading.Event()

    def mischief(store, method, path):
        if "map.tif" in store.keys() and not is_over.is_set():
            struck.set()
            return "hang"

    jobs.write_mosaic(out / "model", 16, 16, seed=1)
    (out / "legend.json").write_text(json.dumps({"classes": [{"name": f"class {at}"} for at in range(180)]}))
    with watched_store(monkeypatch, mischief) as store:
        cluster = up_with_all_voters(up, "--allow-write", store.url, "--allow-write", out)
        request = request_for(f"{store.url}/map.tif") | {"model": f"{out}/model", "reading": {"legend": f"{out}/legend.json"}}
        job = submit(cluster, add(cluster, "alice"), request)
        assert struck.wait(rig.HANG_SECONDS) and "map.tif.aux.xml" not in store.keys()
        node = kill_leader_and_publisher(cluster)
        is_over.set()
        assert ending(cluster, job, node) == "done"
        assert [key for key in store.keys() if not key.startswith(".seamline/")] == ["map.tif", "map.tif.aux.xml"]


@pytest.mark.parametrize("moment", ["after the last check", "after the commit"])
def test_a_file_that_is_put_there_while_the_leader_waits_is_kept(up, monkeypatch, out, moment):
    """The log's second record is the commit."""
    struck = threading.Event()
    (out / "map.vrt").write_bytes(b"the only copy")

    def mischief(store, method, path):
        keys = store.keys()
        is_checked = method == "PUT" and path.endswith("/log/00000002.json")
        if not struck.is_set() and ("map.vrt" in keys if moment == "after the commit" else is_checked):
            store.upload(out)
            struck.set()

    with watched_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/map.vrt"
        publish(cluster, alice, url)
        assert struck.is_set()
        if moment == "after the commit":
            assert publish(cluster, alice, url, seed=2) == "refused"
        assert_only_copy_outlasts_later_maps(cluster, store, "map.vrt")


def test_a_file_that_is_put_there_while_the_confidence_is_published_is_kept(up, monkeypatch, out):
    """S32."""
    struck = threading.Event()

    def mischief(store, method, path):
        if method == "PUT" and path.endswith("/sure.vrt") and not struck.is_set():
            (out / "map.tif").write_bytes(b"the only copy")
            struck.set()

    with watched_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url, "--allow-write", out)
        assert publish(cluster, add(cluster, "alice"), out / "map.tif", confidence=f"{store.url}/sure.vrt") == "failed"
        assert struck.is_set() and visible(out) == {out / "map.tif": b"the only copy"}


def assert_kept_at_the_last_request(up, monkeypatch, out, name, is_first_map, heeds_conditions):
    """The file comes with the request that is to publish the map."""
    (out / name).write_bytes(b"the only copy")
    is_armed, struck = threading.Event(), threading.Event()

    def mischief(store, method, path):
        is_last = method == "POST" and "uploadId" in path or method == "PUT" and path.endswith("/map.vrt")
        if is_armed.is_set() and is_last and not struck.is_set():
            store.upload(out)
            struck.set()

    with watched_store(monkeypatch, mischief, heeds_conditions) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/{name}"
        assert is_first_map or publish(cluster, alice, url) == "done"
        is_armed.set()
        ended = publish(cluster, alice, url, seed=2)
        assert struck.is_set()
        assert_ending_is_true(store, name, ended)
        assert_only_copy_outlasts_later_maps(cluster, store, name)


@pytest.mark.parametrize("name, is_first_map", [("map.tif", True), ("map.tif", False), ("map.vrt", False)])
def test_a_file_that_is_put_there_just_before_the_last_request_is_kept(up, monkeypatch, out, name, is_first_map):
    """S33."""
    assert_kept_at_the_last_request(up, monkeypatch, out, name, is_first_map, heeds_conditions=True)


@contextlib.contextmanager
def watched_google_store(monkeypatch, mischief):
    """Its XML API is S3's, but for the conditions."""
    with watched_store(monkeypatch, mischief) as store:
        store.client.put_bucket_policy(Bucket=store.bucket, Policy=json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "*"}]}))
        monkeypatch.setenv("STORAGE_EMULATOR_HOST", os.environ["AWS_ENDPOINT_URL"])
        store.url = f"gs://{store.bucket}"
        yield store


@pytest.mark.parametrize("is_first_map", [True, False])
@pytest.mark.parametrize("name", ["map.tif", "map.vrt"])
def test_such_a_file_is_kept_in_googles_store(up, monkeypatch, out, name, is_first_map):
    """S33."""
    (out / name).write_bytes(b"the only copy")
    is_armed, struck = threading.Event(), threading.Event()

    def mischief(store, method, path):
        is_write = method == ("POST" if "uploadId" in path else "PUT")
        if is_armed.is_set() and is_write and urllib.parse.unquote(path.split("?")[0]).endswith(f"/{name}") and not struck.is_set():
            store.upload(out)
            struck.set()

    with watched_google_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url)
        alice, url = add(cluster, "alice"), f"{store.url}/{name}"
        assert is_first_map or [publish(cluster, alice, url, seed) for seed in (3, 4)] == ["done", "done"]
        assert not [key for key in store.keys() if "/drafts/" in key]
        is_armed.set()
        ended = publish(cluster, alice, url, seed=2)
        assert struck.is_set()
        assert_ending_is_true(store, name, ended)
        assert_only_copy_outlasts_later_maps(cluster, store, name)


@pytest.mark.parametrize("name", ["map.tif", "map.vrt"])
def test_a_late_copy_harms_no_later_map_in_googles_store(up, monkeypatch, name):
    """S33. A command finishes the job's install, and overtakes its last request."""
    is_held, may_go_on = threading.Event(), threading.Event()

    def mischief(store, method, path):
        if method == "PUT" and urllib.parse.unquote(path).endswith(f"/{name}") and not is_held.is_set():
            is_held.set()
            return may_go_on

    with watched_google_store(monkeypatch, mischief) as store:
        cluster, url = up(1, "--allow-write", store.url), f"{store.url}/{name}"
        job = submit(cluster, add(cluster, "alice"), request_for(url), seconds=rig.HANG_SECONDS)
        assert is_held.wait(rig.HANG_SECONDS)
        jobs.succeed("label", "mosaic:64x64,seed=2", "-o", url)
        may_go_on.set()
        assert ending(cluster, job) == "done"
        assert b"seed=2" in store.client.get_object(Bucket=store.bucket, Key=name)["Body"].read()


def test_no_job_publishes_in_a_store_that_ignores_conditions(up, monkeypatch):
    with watched_store(monkeypatch, lambda *_: None, heeds_conditions=False) as store:
        cluster = up(1, "--allow-write", store.url)
        refused = jobs.run("label", "mosaic:64x64", "--detach", "-o", f"{store.url}/map.tif", "--cluster", cluster.folder)
        assert refused.returncode == 2 and "ignores the conditions" in refused.stderr and cluster.jobs() == []


def test_two_jobs_that_spell_one_output_differently_keep_their_order(up, monkeypatch):
    """F51. The earlier is held as it begins to write. The later gets its map in place meanwhile, and is held just after."""
    has_begun, is_overtaken, earlier_may_go_on, later_may_go_on = (threading.Event() for _ in range(4))

    def mischief(store, method, path):
        if earlier_may_go_on.is_set():
            return None
        if method == "PUT" and "sure.vrt.pieces" in path:
            has_begun.set()
            return earlier_may_go_on
        if method == "PUT" and "/map.vrt/log/" in path and "map.vrt" in store.keys():
            is_overtaken.set()
            return later_may_go_on

    with watched_store(monkeypatch, mischief) as store:
        cluster = up(1, "--allow-write", store.url)
        alice = add(cluster, "alice")
        earlier = submit(cluster, alice, request_for(f"{store.url}/map.vrt", seed=1, confidence=f"{store.url}/sure.vrt"))
        assert has_begun.wait(rig.HANG_SECONDS)
        later = submit(cluster, alice, request_for(f"/vsis3/{store.bucket}/map.vrt", seed=2))
        rig.until(lambda: state(cluster, later) == "publishing", "the later job's answer")
        assert is_overtaken.wait(rig.HANG_SECONDS)
        earlier_may_go_on.set()
        ending(cluster, earlier)
        later_may_go_on.set()
        assert ending(cluster, later) == "done"
        assert b"seed=2" in store.client.get_object(Bucket=store.bucket, Key="map.vrt")["Body"].read()


def test_a_publisher_that_wakes_after_later_jobs_takes_no_map_from_its_user(faults, up, out):
    cluster = up(4, "--allow-write", out)
    alice, path, first = add(cluster, "alice"), out / "map.zarr", cluster.next_publisher()
    node = list(cluster.pids).index(cluster.leader())
    assert publish(cluster, alice, path, node=node) == "done"
    faults.add("hang", "/drafts", group=cluster.pids[first])
    job = submit(cluster, alice, request_for(path, seed=2), node)
    rig.until(lambda: first in cluster.publishers() and state(cluster, job, node) == "publishing", "it to publish")
    cluster.freeze(first)
    faults.mend()
    assert ending(cluster, job, node) == "done" and publish(cluster, alice, path, seed=3, node=node) == "done"
    published = contents(out)
    cluster.thaw(first)
    rig.until(lambda: not cluster.publishers(), "it to wake")
    assert contents(out) == published and publish(cluster, alice, path, seed=4, node=node) == "done"


def test_the_owners_of_two_sides_of_a_recovery_merge_though_a_node_misses_that(relayed, out):
    """A20. One side replaces a map, and the other publishes a new one. Each has then made one change of the owners."""
    cluster = relayed("abcdef", **{"allow-write": out})
    alice, bob = add(cluster, "alice"), add(cluster, "bob")
    assert publish(cluster, alice, out / "old.tif") == "done"
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    quorum = cluster.voters()[:3]
    away, *others = cut_off = [name for name in cluster.pids if name not in quorum]
    node = {f"n{number + 1}": number for number in range(6)}
    cluster.partition(*cut_off)
    assert publish(cluster, alice, out / "old.tif", 2, node[quorum[0]]) == "done"
    assert cluster.recover(at=away)["recovered"]
    assert publish(cluster, alice, out / "new.tif", 2, node[away]) == "done"
    jobs_of = lambda name: rig.until(lambda: vouching.confirmed_jobs(cluster, name), "a list of jobs")
    confirmed = jobs_of(away) | jobs_of(quorum[0])
    cluster.kill(away)
    cluster.heal()
    vouching.all_serve(cluster, *confirmed, names=others + quorum)
    cluster.start(away)
    vouching.all_serve(cluster, *confirmed)
    for name in ("old.tif", "new.tif"):
        assert [publish(cluster, token, out / name, 3, node[away]) for token in (bob, alice)] == ["refused", "done"]


def test_a_recovery_beside_a_quorum_leaves_a_published_map_to_its_user(relayed, monkeypatch):
    """H37. The minority last saw the job while its map was being put in place."""
    is_in_place, may_go_on = threading.Event(), threading.Event()

    def mischief(method, path):
        if not may_go_on.is_set() and "map.vrt" in store.keys():
            is_in_place.set()
            return may_go_on

    with stores.s3(f"owners-{next(KEYS)}") as store, stores.serving(stores.Proxy(store.port, mischief)) as port:
        for variable, value in store.env(port).items():
            monkeypatch.setenv(variable, value)
        cluster, url = relayed("abcdefg", **{"allow-write": store.url}), f"{store.url}/map.vrt"
        alice, voters, leader = add(cluster, "alice"), cluster.voters(), cluster.leader()
        minority = sorted(set(cluster.pids) - {leader}, key=lambda name: name in voters)[:3]
        here, there = (list(cluster.pids).index(name) for name in (leader, minority[0]))
        job = submit(cluster, alice, request_for(url))
        assert is_in_place.wait(rig.HANG_SECONDS)
        # Every node has heard of the commit once it knows of a later job.
        vouching.all_serve(cluster, vouching.finish(cluster, leader, "later"))
        cluster.partition(*minority)
        may_go_on.set()
        assert ending(cluster, job, here) == "done"
        assert cluster.recover(at=minority[0])["recovered"]
        ending(cluster, job, there)
        assert publish(cluster, alice, url, seed=2, node=here) == "done"
