"""Nothing is deleted unless Seamline wrote it, it is unchanged, and nothing shows it."""

import json
import shutil
import uuid

import numpy as np
import pytest
import rasterio.shutil

import jobs
import rasters
import stores
from bucket import as_minio, as_seaweedfs, error
from outputs import nights_shown
from writers import BYTES, holds, run

pytestmark = pytest.mark.filterwarnings("ignore")
MINE = b"painted by hand"


def remove_kept(folder, name):
    for file in folder.files():
        if file.startswith(f".seamline/{name}/kept/"):
            folder.remove(file)


def has(folder, content):
    return any(it.startswith(content) for it in folder.files().values())


@pytest.mark.parametrize("name, suffix", [("map.tif", ""), ("map.tif", ".aux.xml"), ("map.zarr", "/labels/.zattrs")])
def test_an_edit_that_was_restored_is_set_aside_again(folder, nights, name, suffix):
    folder.publish(name, nights[0])
    folder.write(name + suffix, edited := folder.files()[name + suffix] + b"\r\n")
    folder.publish(name, nights[1])
    jobs.output_of(folder.restore(name, 1))
    remove_kept(folder, name)
    folder.publish(name, *nights[2:])
    assert has(folder, edited)


def test_a_restored_edit_is_not_updated_as_if_it_were_the_solvers_map(disk, nights):
    disk.publish("map.npy", nights[0])
    np.save(disk.url("map.npy"), nights[1].labels)
    disk.publish("map.npy", nights[2])
    jobs.output_of(disk.restore("map.npy", 1))
    assert "has edited" in disk.run(*nights[0].command, "--update", "-o", disk.url("map.npy")).stderr


def test_a_log_that_does_not_say_what_was_restored_loses_no_edit(disk, nights):
    disk.publish("map.tif", nights[0])
    disk.write("map.tif", edited := disk.files()["map.tif"] + MINE)
    disk.publish("map.tif", nights[1])
    jobs.output_of(disk.restore("map.tif", 1))
    later_fields = {"is_foreign", "has_foreign_sidecar", "is_provisional", "mark", "follows_removals"}
    as_it_was = lambda fields: {key: value for key, value in fields.items() if key not in later_fields}
    for record in disk.path.glob(".seamline/map.tif/log/*"):
        record.write_text(json.dumps(json.loads(record.read_text(), object_hook=as_it_was) | {"format": 1}))
    remove_kept(disk, "map.tif")
    disk.publish("map.tif", *nights[1:])
    assert has(disk, edited) and disk.kept("map.tif") == {"3": "set_aside", "5": "previous", "6": "current"}


def test_a_photograph_stays_if_the_answer_to_a_head_has_no_length(store, nights, tmp_path):
    store.bucket.heads_have_lengths = False
    store.write("photograph.tif", photograph := rasters.write(tmp_path / "a.tif", BYTES[:3]).read_bytes())
    assert store.run(*nights[0].command, "-o", store.url("photograph.tif")).returncode == 2
    assert store.files()["photograph.tif"] == photograph
    store.publish("map.tif", *nights[:3])
    assert store.kept("map.tif") == {"2": "previous", "3": "current"}


def test_pieces_are_listed_for_removal_only_once_no_index_shows_them(folder, nights):
    folder.publish("map.vrt", nights[0])
    folder.write("2026.vrt", folder.files()["map.vrt"]), folder.remove("map.vrt")
    folder.publish("map.vrt", nights[1])
    assert "-" not in folder.kept("map.vrt")
    folder.write("map.vrt", folder.files()["2026.vrt"]), folder.remove("2026.vrt")
    assert "-" not in folder.kept("map.vrt")
    folder.publish("map.vrt", nights[2])
    assert "-" not in folder.kept("map.vrt")
    remove_kept(folder, "map.vrt")
    assert folder.kept("map.vrt")["-"] == "only_pieces"


@pytest.mark.parametrize("answer", [error(200, "InternalError"), (200, {}, b"<html><p>Log in.</p></html>")], ids=str)
def test_an_answer_that_is_no_listing_does_not_show_that_there_is_no_backup(store, nights, answer):
    store.publish("map.vrt", nights[0])
    store.write("backup.vrt", store.files()["map.vrt"])
    store.publish("map.vrt", nights[1])
    met = store.bucket.once(lambda it: "list-type" in it.query and not it.query.get("prefix"), lambda _: answer)
    store.publish("map.vrt", nights[2])
    assert met and holds(store.now() / "backup.vrt", nights[0].labels)


def test_a_mask_beside_a_piece_outlasts_the_piece(folder, nights):
    folder.publish("map.vrt", nights[0])
    [piece] = [name for name in folder.files() if name.endswith("0-0.tif")]
    folder.write(f"{piece}.msk", MINE)
    folder.publish("map.vrt", *nights[1:])
    assert folder.files()[f"{piece}.msk"] == MINE and piece not in folder.files()


@pytest.mark.parametrize("tags", ["digests", "random"])
@pytest.mark.parametrize("moment", [".seamline/map.vrt/kept/", "map.vrt"])
def test_an_index_that_is_edited_after_its_successors_commit_keeps_its_pieces(store, nights, moment, tags):
    if tags == "random":
        store.bucket.tag = lambda _: uuid.uuid4().hex
    store.publish("map.vrt", nights[0])
    assert store.kill_at(
        lambda it: it.source and it.key.startswith(moment), *nights[1].command, "-o", store.url("map.vrt")
    )
    store.write("map.vrt", edited := store.files()["map.vrt"].replace(b"500000.1", b"500002.5"))
    store.publish("map.vrt", *nights[2:])
    [version, *_] = [
        it for it in store.versions("map.vrt") if store.files()[it["path"].removeprefix(store.url(""))] == edited
    ]
    jobs.output_of(store.restore("map.vrt", version["version"]))
    assert store.files()["map.vrt"] == edited and nights_shown(store.now() / "map.vrt", nights) == ["night0"]


def test_a_store_that_cannot_refuse_an_upload_replaces_nothing(nights):
    with stores.s3(uuid.uuid4().hex, "of puts") as s3:
        struck = []

        def take_the_name(method, path):
            is_last = (method, path.split("=")[0]) in [
                ("PUT", f"/{s3.bucket}/new.tif"),
                ("POST", f"/{s3.bucket}/new.tif?uploadId"),
            ]
            if is_last and not struck:
                struck.append(s3.client.put_object(Bucket=s3.bucket, Key="new.tif", Body=MINE))

        with stores.serving(stores.Proxy(s3.port, take_the_name)) as port:
            codes = [run(*it.command, "-o", f"{s3.url}/new.tif", env=s3.env(port)).returncode for it in nights[:2]]
        assert struck and MINE in [s3.client.get_object(Bucket=s3.bucket, Key=key)["Body"].read() for key in s3.keys()]
        assert codes == [0, 2]


def test_runs_that_do_not_converge_leave_the_last_one_that_did(disk, nights):
    disk.publish("map.tif", nights[0])
    for night in nights:
        hurried = disk.run(
            *night.command, "--tile", 64, "--max-rounds", 1, "--tolerance", 1e-9, "-o", disk.url("map.tif")
        )
        assert "NOT CONVERGED" in jobs.output_of(hurried)
    assert disk.kept("map.tif") == {"1": "set_aside", "4": "previous", "5": "current"}


@pytest.mark.known_bug("Q40", fails_with="where False = holds")
def test_a_copy_of_an_index_in_another_folder_keeps_its_pieces(disk, nights, tmp_path):
    disk.publish("map.vrt", nights[0])
    rasterio.shutil.copy(disk.url("map.vrt"), tmp_path / "backup.vrt", driver="VRT")
    disk.publish("map.vrt", *nights[1:3])
    assert holds(tmp_path / "backup.vrt", nights[0].labels)


def test_a_version_that_has_lost_a_chunk_is_not_brought_back(folder, nights):
    folder.publish("map.zarr", *nights[:2])
    [chunk] = [name for name in folder.files() if "/kept/" in name and name.endswith("labels/0.1")]
    folder.remove(chunk)
    assert "has only" in folder.restore("map.zarr", 1).stderr and holds(folder.now() / "map.zarr", nights[1].labels)


def test_an_index_whose_pieces_have_expired_is_not_brought_back(disk, nights):
    disk.publish("map.vrt", nights[0])
    stale = disk.files()["map.vrt"]
    disk.publish("map.vrt", *nights[1:3])
    disk.write("map.vrt", stale)
    disk.publish("map.vrt", nights[3])
    assert "have been removed" in disk.restore("map.vrt", 3).stderr and holds(disk.path / "map.vrt", nights[3].labels)


@pytest.mark.parametrize("name", ["map.tif", "map.zarr"])
def test_overviews_and_a_mask_come_back_with_their_map(folder, nights, name):
    folder.publish(name, nights[0])
    sidecars = {f"{name}.ovr": b"overviews" * (1 << 20), f"{name}.msk": MINE}
    for sidecar in sidecars.items():
        folder.write(*sidecar)
    folder.publish(name, nights[1])
    assert not sidecars.keys() & folder.files().keys()
    jobs.output_of(folder.restore(name, 1))
    assert sidecars.items() <= folder.files().items()


def test_overviews_of_over_a_gibibyte_come_back_too(disk, nights):
    disk.publish("map.vrt", *nights[:2])
    with open(disk.versions("map.vrt")[0]["path"] + ".ovr", "wb") as overviews:
        overviews.truncate(size := (1 << 30) + 1)
    try:
        jobs.succeed("versions", disk.url("map.vrt"), "--restore", 1)
        assert (disk.path / "map.vrt.ovr").stat().st_size == size
    finally:
        shutil.rmtree(disk.path)


@pytest.mark.parametrize("habit", [as_minio, as_seaweedfs])
def test_an_updated_index_in_a_store_has_pieces_of_its_own(store, habit, tmp_path):
    store.bucket.meddle = habit
    scores = rasters.write(tmp_path / "wide.tif", rasters.speckled(1, 12, 2300)[1])
    job = "label", scores, *rasters.LOGITS, "-o", store.url("map.vrt")
    jobs.output_of(store.run(*job))
    first, old = rasters.read(store.now() / "map.vrt"), [it for it in store.files() if ".pieces/" in it]
    pins = rasters.write(tmp_path / "pins.tif", np.ones((5, 5), np.uint8))
    sent = set()
    store.bucket.meddle = lambda it: (it.body and ".pieces/" in it.key and sent.add(it.key)) or habit(it)
    jobs.output_of(store.run(*job, "--update", "--pins", pins))
    assert len(sent) == (len(old) if habit is as_minio else 1)
    for piece in old:
        store.remove(piece)
    assert (rasters.read(store.now() / "map.vrt") == first)[:, 1024:].all()
