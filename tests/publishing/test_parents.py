"""What an update takes for its parent, and for that map's proof."""

import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import corpus
import jobs
import rasters
from bucket import error

pytestmark = pytest.mark.filterwarnings("ignore")


def command_for(folder, seed, name):
    scores = rasters.write(folder.path.parent / f"scores{seed}.tif", rasters.speckled(seed, 40, 1300, 3)[1])
    return "label", scores, *rasters.LOGITS, "--tile", 64, "--threads", 2, "-o", folder.url(name)


def pinning(folder, label):
    pins = np.full((20, 20), label, np.uint8)
    return "--update", "--pins", rasters.write(folder.path.parent / f"pins{label}.tif", pins)


def proof_of(folder, name):
    """The files of its latest folder, by their names."""
    files = [file for file in folder.files() if file.startswith(f".seamline/{name}/extras/")]
    return {file.split("/")[-1]: file for file in sorted(files, key=lambda file: int(file.split("/")[3].split("-")[1]))}


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
@pytest.mark.parametrize("pieces", [["0-1024"], ["index"], ["0-0", "0-1024", "index"]], ids="+".join)
def test_an_update_refuses_pieces_of_another_maps_proof(folder, name, pieces):
    jobs.output_of(folder.run(*command_for(folder, 2, f"other-{name}")))
    jobs.output_of(folder.run(*(command := command_for(folder, 1, name))))
    for label in 0, 1:
        files, own, foreign = folder.files(), proof_of(folder, name), proof_of(folder, f"other-{name}")
        for piece in pieces:
            folder.write(own[piece], files[foreign[piece]])
        refused = folder.run(*command, *pinning(folder, label))
        assert refused.returncode == 2 and "no proof, or a damaged one" in refused.stderr
        for piece in pieces:
            folder.write(own[piece], files[own[piece]])
        jobs.output_of(folder.run(*command, *pinning(folder, label)))


def test_an_update_refuses_a_piece_of_an_earlier_proof_of_its_array(disk):
    jobs.output_of(disk.run(*(command := command_for(disk, 1, "map.npy"))))
    earlier = disk.files()[proof_of(disk, "map.npy")["0-0"]]
    jobs.output_of(disk.run(*command, *pinning(disk, 0)))
    disk.write(proof_of(disk, "map.npy")["0-0"], earlier)
    assert "no proof, or a damaged one" in disk.run(*command, *pinning(disk, 1)).stderr


def test_a_map_that_has_moved_from_a_store_to_a_disk_keeps_its_proof(store):
    jobs.output_of(store.run(*(command := command_for(store, 1, "map.vrt"))))
    moved = shutil.move(store.now(), store.path / "moved")
    jobs.succeed(*command[:-1], moved / "map.vrt", *pinning(store, 2))
    assert (rasters.read(moved / "map.vrt")[:20, :20] == 2).all()


def lose_the_parts(store, command, is_fatal):
    """An update is killed after its commit, and the store then expires what lies among the drafts."""
    assert store.kill_at(is_fatal, *command, *pinning(store, 0))
    for file in store.files():
        if "/drafts/" in file:
            store.remove(file)


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_a_map_whose_install_was_never_recorded_can_be_updated(store, name):
    jobs.output_of(store.run(*(command := command_for(store, 1, name))))
    lose_the_parts(store, command, lambda it: it.command == "PUT" and it.key.endswith("/log/00000006.json"))
    for label in 1, 2:
        jobs.output_of(store.run(*command, *pinning(store, label)))
        assert (rasters.read(store.now() / name)[:20, :20] == label).all()


def test_a_version_that_never_came_to_its_place_is_no_parent(store):
    jobs.output_of(store.run(*(command := command_for(store, 1, "map.tif"))))
    before = store.files()["map.tif"]
    lose_the_parts(store, command, lambda it: it.command == "PUT" and it.key == "map.tif")
    refused = store.run(*command, *pinning(store, 1))
    assert refused.returncode == 2 and "its last version was lost" in refused.stderr
    assert store.files()["map.tif"] == before


def test_a_record_that_is_listed_and_cannot_be_read_is_no_empty_log(store):
    jobs.output_of(store.run(*(command := command_for(store, 1, "map.tif"))))
    is_the_last = lambda it: it.command == "GET" and it.key.endswith("/log/00000003.json")
    store.bucket.meddle = lambda it: error(404, "NoSuchKey") if is_the_last(it) else None
    assert "00000003.json is listed, but cannot be read" in store.run(*command, *pinning(store, 1)).stderr


def test_an_update_that_places_its_chunks_reads_the_others_only_to_copy_them(store):
    logits = np.zeros((3, 513, 32 * 512), np.int16)
    logits[1] = 9
    scores = rasters.write(store.path.parent / "scores.tif", logits, tiled=True, compress="deflate")
    command = "label", scores, *rasters.LOGITS, "--threads", 2, "-o", store.url("map.zarr")
    jobs.output_of(store.run(*command))
    chunks = [file for file in store.files() if re.fullmatch(r"map.zarr/labels/\d.*", file)]
    requests = []
    store.bucket.meddle = lambda it: requests.extend([(it.command, it.key)] * (not it.is_hedge))
    jobs.output_of(store.run(*command, *pinning(store, 2)))
    assert len(chunks) >= 64 and not any("/drafts/" in key and "/labels/0" in key for _, key in requests)
    assert requests.count(("GET", "map.zarr/labels/0.20")) == 1


def test_two_updates_survive_a_store_that_lets_both_make_one_record(store):
    """The second's claim overwrites the record of the first's install, whose parts are gone by then."""
    jobs.output_of(store.run(*(command := command_for(store, 1, "map.tif"))))
    first, second = (*command, *pinning(store, 0)), (*command, *pinning(store, 1))
    has_claimed, has_planned, is_committed, has_read_that, has_ended = (threading.Event() for _ in range(5))

    def meddle(request):
        is_a_record = request.command == "PUT" and "/log/" in request.key
        match is_a_record and (int(request.key[-13:-5]), b'"event":{"claim"' in request.body):
            case 5, False:
                has_claimed.set(), has_planned.wait(60)
                return (store.bucket.answer(request), is_committed.set())[0]
            case 5, True:
                has_planned.set(), is_committed.wait(60)
            case 6, False:
                has_read_that.wait(60)
            case 6, True:
                has_read_that.set(), has_ended.wait(60)
                del request.headers["If-None-Match"]

    store.bucket.meddle = meddle
    with ThreadPoolExecutor() as pool:
        winner = pool.submit(store.run, *first)
        assert has_claimed.wait(60)
        loser = pool.submit(store.run, *second)
        jobs.output_of(winner.result()), has_ended.set()
        assert "since this update began" in loser.result().stderr
    jobs.output_of(store.run(*second))
    assert (rasters.read(store.now() / "map.tif")[:20, :20] == 1).all()


def test_an_update_refuses_a_foreign_piece_in_the_proof_of_an_earlier_release(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    corpus.unpack("0.5.0", "inputs", tmp_path)
    command = corpus.unpack("0.5.0", "companions", tmp_path)["command"].split()
    earlier, later = sorted(tmp_path.glob("companions/maps/.seamline/map.tif/extras/*/0-0"))
    later.write_bytes(earlier.read_bytes())
    why = rasters.refusal(*command, "--update", "--pins", "companions/both.tif", "-o", "companions/maps/map.tif")
    assert "no proof, or a damaged one" in why
