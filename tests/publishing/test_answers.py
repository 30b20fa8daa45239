"""Real servers answer in their own ways."""

import itertools
import re
import shutil
import threading
import uuid

import pytest

import jobs
import stores
from bucket import as_seaweedfs, error
from outputs import nights_shown
from writers import kill_at, succeed, versions

pytestmark = pytest.mark.filterwarnings("ignore")


def test_the_next_writer_goes_on_where_the_copy_of_nothing_is_a_bad_request(store, nights):
    store.bucket.meddle = as_seaweedfs
    store.publish("map.tif", nights[0])
    assert store.kill_at(lambda it: it.source and it.key == "map.tif", *nights[1].command, "-o", store.url("map.tif"))
    store.publish("map.tif", nights[2])
    assert nights_shown(store.now() / "map.tif", nights) == ["night2"]


@pytest.mark.parametrize("method", ["HEAD", "DELETE"])
def test_any_request_waits_for_new_keys(store, nights, method, tmp_path):
    """They come once one request has been refused three times."""
    refused, is_writing = [], threading.Event()

    def issue(token):
        fresh = tmp_path / uuid.uuid4().hex
        fresh.write_text(f"[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token={token}\n")
        fresh.replace(tmp_path / "keys")

    def meddle(request):
        if "/drafts/" in request.key:
            is_writing.set()
        is_meant = is_writing.is_set() and request.command == method and request.key.startswith("map.tif")
        if is_meant and request.headers["x-amz-security-token"] == "first":
            refused.append(request.key)
            if refused.count(request.key) == 3:
                issue("second")
            return error(400, "ExpiredToken")

    store.publish("map.tif", nights[0])
    issue("first")
    store.env |= {
        "AWS_ACCESS_KEY_ID": "",
        "AWS_SECRET_ACCESS_KEY": "",
        "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "keys"),
    }
    store.bucket.meddle = meddle
    jobs.output_of(store.run(*nights[1].plain, "-o", store.url("map.tif")))
    assert len(refused) >= 3 and nights_shown(store.now() / "map.tif", nights) == ["night1"]


@pytest.mark.skipif(not shutil.which("azurite-blob"), reason="needs Azurite")
def test_a_map_with_overviews_is_replaced_in_azure(nights, tmp_path):
    with stores.azure(shutil.which("azurite-blob"), "maps", tmp_path) as env:
        succeed(*nights[0].command, "-o", "az://maps/map.tif", env=env)
        stores.Container(env, "maps").client.upload_blob("map.tif.ovr", b"overviews")
        succeed(*nights[1].command, "-o", "az://maps/map.tif", env=env)
        now = stores.Container(env, "maps").download(tmp_path / "now")
    [overviews] = now.rglob("*.ovr")
    assert "kept" in overviews.parts and nights_shown(now / "map.tif", nights) == ["night1"]


def test_an_output_may_be_named_like_a_stores_complaint(real_s3, nights, tmp_path):
    name = "SlowDown InternalError.tif"
    succeed(*nights[0].command, "-o", f"{real_s3.url}/{name}", env=real_s3.env())
    assert nights_shown(real_s3.download(tmp_path / "now") / name, nights) == ["night0"]


def test_a_deletion_that_fails_within_its_batch_is_repeated(store, nights):
    store.publish("map.zarr", *nights[:2])
    failure = b"<DeleteResult><Error>%b<Code>InternalError</Code><Message>Try again.</Message></Error></DeleteResult>"
    answer = lambda it: (200, {}, failure % re.search(b"<Key>.*?</Key>", it.body)[0])
    met = store.bucket.once(lambda it: "delete" in it.query and b"/kept/1-" in it.body, answer)
    store.publish("map.zarr", nights[2])
    assert met and not [name for name in store.files() if "/kept/1-" in name]


@pytest.mark.parametrize("name, stride", [("map.tif", 2), ("map.vrt", 2), ("map.zarr", 9)])
def test_a_writer_that_is_killed_on_a_real_server_leaves_one_whole_version(real_s3, nights, tmp_path, name, stride):
    """Only the requests that change OUT are counted."""
    url, env = f"{real_s3.url}/{name}", real_s3.env()
    succeed(*nights[0].command, "-o", url, env=env)
    is_at_out = lambda method, path: method not in ("GET", "HEAD") and path.startswith(f"/{real_s3.bucket}/{name}")
    for step in itertools.count():
        count, night = itertools.count(), nights[(step + 1) % len(nights)]
        is_fatal = lambda *request, count=count, step=step: is_at_out(*request) and next(count) >= step * stride
        if not kill_at(is_fatal, real_s3, *night.command, "-o", url):
            break
        assert all(nights_shown(real_s3.download(tmp_path / f"{step}-killed") / name, nights, is_cut_short=True))
        succeed("versions", url, env=env)
        assert len(set(nights_shown(real_s3.download(tmp_path / f"{step}-finished") / name, nights)) - {None}) == 1
    succeed(*night.command, "-o", url, env=env)
    assert step > 2 and [it["kept"] for it in versions(url, env)] == ["previous", "current"]
    assert set(nights_shown(real_s3.download(tmp_path / "last") / name, nights)) == {night.name}
