"""A version is deleted only after two later runs have ended, and only if it is unchanged at that moment."""

import pytest

import jobs
from outputs import nights_shown, write_number
from writers import holds

pytestmark = pytest.mark.filterwarnings("ignore")
MAPS = ["map.tif", "map.vrt", "map.zarr"]


def kill_after_the_commit(store, name, night, replaced):
    assert store.kill_at(lambda it: it.source and f"/kept/{replaced}-" in it.key, *night.command, "-o", store.url(name))


def kill_before_the_deletion(store, name, night, folder=b"/kept/1-"):
    assert store.kill_at(lambda it: "delete" in it.query and folder in it.body, *night.command, "-o", store.url(name))


@pytest.mark.parametrize("name", MAPS)
def test_a_restore_after_a_killed_writer_finds_its_version_and_keeps_the_last_map(store, nights, name):
    store.publish(name, *nights[:2])
    kill_after_the_commit(store, name, nights[2], 2)
    for version in 1, 2:
        jobs.output_of(store.restore(name, version))
        assert holds(store.now() / name, nights[version - 1].labels)


@pytest.mark.parametrize("name", MAPS)
def test_the_run_after_killed_writers_keeps_the_last_map_that_was_confirmed(store, nights, name):
    store.publish(name, nights[0])
    for version in 1, 2:
        kill_after_the_commit(store, name, nights[version], version)
    store.publish(name, nights[3])
    assert store.kept(name) == dict.fromkeys("123", "previous") | {"4": "current"}
    jobs.output_of(store.restore(name, 1))
    assert holds(store.now() / name, nights[0].labels) and store.kept(name) == {"4": "previous", "5": "current"}


@pytest.mark.parametrize(
    "name, ending",
    [("map.tif", "/map.tif"), ("map.vrt", "/map.vrt"), ("map.vrt", "/0-0.tif"), ("map.zarr", "/labels/.zattrs")],
)
def test_a_version_that_is_edited_after_its_expiry_stays_whole(store, nights, name, ending):
    store.publish(name, nights[0])
    pieces = [it for it in store.files() if ".pieces/" in it]
    store.publish(name, nights[1])
    kill_before_the_deletion(store, name, nights[2])
    own = [it for it in store.files() if "/kept/1-" in it] + pieces
    [file] = [it for it in own if it.endswith(ending)]
    store.write(file, edited := store.files()[file] + b"\r\n")
    store.publish(name, nights[3])
    assert store.files()[file] == edited and set(own) <= store.files().keys()
    [version] = [version for version, kept in store.kept(name).items() if kept == "set_aside"]
    jobs.output_of(store.restore(name, version))
    for file in set(own) - set(pieces):
        store.remove(file)
    store.publish(name, nights[1])
    jobs.output_of(store.restore(name, 5))
    assert set(nights_shown(store.now() / name, nights)) == {"night0"}


def test_a_map_that_is_saved_where_a_version_was_kept_stays(folder, nights):
    folder.publish("map.tif", *nights[:2])
    kept = folder.versions("map.tif")[0]["path"].removeprefix(folder.url("")).lstrip("/")
    edited = folder.files()[kept] + b"painted by hand"
    folder.publish("map.tif", nights[2])
    folder.write(kept, edited)
    folder.publish("map.tif", nights[3])
    assert folder.files()[kept] == edited and "set_aside" in folder.kept("map.tif").values()


@pytest.mark.parametrize("name, folder", [("map.zarr", b"/kept/1-"), ("map.vrt", b".pieces/")])
def test_the_next_run_finishes_a_deletion_that_broke_off(store, nights, name, folder):
    store.publish(name, nights[0])
    pieces = [it for it in store.files() if ".pieces/" in it]
    store.publish(name, nights[1])
    kill_before_the_deletion(store, name, nights[2], folder)
    left = [it for it in store.files() if "/kept/1-" in it or it in pieces]
    for file in left[1::2]:
        store.remove(file)
    store.publish(name, nights[3])
    assert left and not store.files().keys() & left


@pytest.mark.parametrize("moment", ["map.tif", pytest.param("sure.tif", id="control")])
def test_the_run_after_a_killed_one_keeps_the_confidence_of_the_last_confirmed_map(store, nights, moment):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    jobs.output_of(store.run(*nights[0].command, *to))
    confidence = store.files()["sure.tif"]
    assert store.kill_at(write_number(0, moment), *nights[1].command, *to)
    jobs.output_of(store.run(*nights[2].command, *to))
    assert "1" in store.kept("map.tif")
    assert any(content == confidence for content in store.files().values()), store.kept("sure.tif")


@pytest.mark.parametrize("moment", ["map.tif", pytest.param("sure.tif", id="control")])
def test_a_map_and_its_confidence_can_be_restored_after_a_killed_run(store, nights, moment):
    to = "-o", store.url("map.tif"), "--confidence", store.url("sure.tif")
    for night in nights[:2]:
        jobs.output_of(store.run(*night.command, *to))
    assert store.kill_at(write_number(0, moment), *nights[2].command, *to)
    for name in "map.tif", "sure.tif":
        jobs.output_of(store.restore(name, 1))
    for night in nights[:3]:
        jobs.output_of(store.run(*night.command, *to))
    assert sorted(store.kept("sure.tif").values()) == ["current", "previous"]
