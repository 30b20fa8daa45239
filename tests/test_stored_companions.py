"""The maps that earlier releases wrote with their confidence and trust still open. tests/corpus has them."""

import shutil
from pathlib import Path

import pytest

import corpus
import jobs
import stores

pytestmark = pytest.mark.parametrize("release", corpus.having("companions"))


@pytest.fixture
def bucket(monkeypatch):
    with stores.s3("companions") as made:
        for name, value in made.env().items():
            monkeypatch.setenv(name, value)
        yield made
        for key in made.keys():
            made.client.delete_object(Bucket=made.bucket, Key=key)


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
@pytest.mark.parametrize("folder", ["companions/maps", "s3://companions/maps"])
def test_an_old_map_and_its_companions_are_listed_updated_and_restored(
    release, folder, ending, bucket, tmp_path, monkeypatch
):
    def digests():
        shutil.rmtree("copy", ignore_errors=True)
        bucket.download("copy", "maps/")
        return [corpus.digest_of_file(Path(name.replace(bucket.url, "copy"))) for name in names]

    monkeypatch.chdir(tmp_path)
    corpus.unpack(release, "inputs", tmp_path)
    expected = corpus.unpack(release, "companions", tmp_path)
    old = expected["maps"][f"{folder}/map.{ending}"]
    names, (first, second) = old["names"], old["runs"]
    if folder.startswith("s3:"):
        bucket.upload("companions/bucket")
    for name, listed in zip(names, old["listed"], strict=True):
        found = jobs.succeed("versions", name, "--json").replace(str(tmp_path), f"/var/corpus/{release}")
        assert corpus.includes(jobs.events_of(found), listed)
    assert digests() == second["digests"]

    jobs.succeed("versions", names[0], "--restore", 1)
    assert digests()[0] == first["digests"][0] != second["digests"][0]

    outputs = "-o", names[0], "--confidence", names[1], "--trust-map", names[2]
    command = *expected["command"].split(), "--update", "--pins", "companions/both.tif", *outputs, "--json"
    update = jobs.events_of(jobs.succeed(*command))[-1]["update"]
    assert update["parent_digest"] == first["report"]["digest"] and update["changed_pixels"] >= 120
    labels, confidence, _ = digests()
    assert labels not in (first["digests"][0], second["digests"][0])
    assert confidence not in (first["digests"][1], second["digests"][1])
