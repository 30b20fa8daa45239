"""A Zarr store that changes while a job reads it ends the job, or else leaves the answer as it was."""
import os
import shutil
import time
import uuid

import pytest

import jobs
import rasters
import stores
from rasters import LOGITS
from writers import OTHER, SCORES, run, write_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def s3():
    with stores.s3(uuid.uuid4().hex) as store:
        yield store


def label_while(change, model, s3, tmp_path):
    """Makes a change once the job has pinned its input, which is when it claims its output. Gives the map, or None."""
    changes = [change]

    def at_the_first_write(method, _):
        if method not in ("GET", "HEAD") and changes:
            changes.pop()()

    with stores.serving(stores.Proxy(s3.port, at_the_first_write)) as port:
        process = run("label", model, *LOGITS, "-o", f"{s3.url}/out.tif", env=s3.env(port))
    assert not changes, process.stderr
    return rasters.read(s3.download(tmp_path / "bucket") / "out.tif") if process.returncode == 0 else None


def assert_same_or_none(found, tmp_path):
    expected = jobs.label(rasters.write(tmp_path / "twin.tif", SCORES), *LOGITS).labels
    assert found is None or (found == expected).all(), f"exit 0, and {(found != expected).sum()} of {found.size} labels are wrong"


@pytest.mark.parametrize("where", ["disk", "shards", "bucket", "web"])
def test_a_zarr_chunk_that_is_deleted_ends_the_job(where, s3, tmp_path):
    """F1."""
    (files := tmp_path / "files").mkdir()
    path = write_zarr(files / "a.zarr", SCORES, shards=(5, 64, 64) if where == "shards" else None)
    s3.upload(files)
    assert_same_or_none(label_while(lambda: None, path, s3, tmp_path), tmp_path)

    def delete():
        (path / "c/0/1/1").unlink()
        s3.client.delete_object(Bucket=s3.bucket, Key="a.zarr/c/0/1/1")

    with stores.web(files) as port:
        model = {"bucket": f"{s3.url}/a.zarr", "web": f"http://127.0.0.1:{port}/a.zarr"}.get(where, path)
        assert_same_or_none(label_while(delete, model, s3, tmp_path), tmp_path)


@pytest.mark.parametrize("how", ["older files", "one file is dated in the future", "web"])
def test_zarr_chunks_that_are_replaced_end_the_job(how, s3, tmp_path):
    """F2. As `rsync -a`, `cp -p`, `tar x` or `mv` put last week's chunks in the place of today's."""
    old, path = write_zarr(tmp_path / "old.zarr", OTHER), write_zarr(tmp_path / "a.zarr", SCORES)
    for file in old.rglob("*"):
        os.utime(file, (time.time() - 7 * 86400,) * 2)
    if "future" in how:
        os.utime(path / "c/0/2/3", (time.time() + 3600,) * 2)

    def replace():
        for chunk in (old / "c/0/0").iterdir():
            (shutil.copy2 if how == "older files" else shutil.copy)(chunk, path / "c/0/0")

    with stores.web(tmp_path) as port:
        model = f"http://127.0.0.1:{port}/a.zarr" if how == "web" else path
        assert_same_or_none(label_while(replace, model, s3, tmp_path), tmp_path)


def test_a_chunk_that_appears_ends_the_job(s3, tmp_path):
    """F1. An absent chunk is read as the fill value, so its absence is pinned too."""
    path = write_zarr(tmp_path / "a.zarr", SCORES)
    aside = (path / "c/0/1/1").rename(tmp_path / "aside")
    assert label_while(lambda: None, path, s3, tmp_path) is not None
    assert label_while(lambda: aside.rename(path / "c/0/1/1"), path, s3, tmp_path) is None


def test_chunks_behind_a_link_to_a_folder_are_read(s3, tmp_path):
    path = write_zarr(tmp_path / "a.zarr", SCORES)
    (path / "c/0/1").symlink_to((path / "c/0/1").rename(tmp_path / "elsewhere"))
    found = label_while(lambda: None, path, s3, tmp_path)
    assert found is not None
    assert_same_or_none(found, tmp_path)
