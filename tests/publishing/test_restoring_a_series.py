"""Whichever date `versions` is asked about, it leaves no two runs of a series mixed without a word."""

import subprocess

import pytest

import jobs
import rasters
import stores
from bucket import Bucket, error

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
YEARS = 2022, 2023, 2024


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with stores.serving(bucket := Bucket(tmp_path)):
        for name, value in bucket.env.items():
            monkeypatch.setenv(name, value)
        yield bucket


def command(years, output, *options):
    names = [rasters.write(f"{year}.tif", rasters.speckled(year, 32, 32, 3, 8)[1]) for year in years]
    return "label", *names, "--scores", "logits", "--threads", 1, "-o", output, *options


def labels():
    return [rasters.read(f"maps/{year}.tif").tobytes() for year in YEARS]


@pytest.mark.parametrize("asked", [2022, 2023])
def test_a_restore_brings_back_every_date_of_its_run_whether_or_not_the_asked_one_is_current(asked):
    jobs.succeed(*command(YEARS, "maps/{date}.tif"))
    first = labels()
    jobs.succeed(*command([2023, 2024, 2025], "maps/{date}.tif"))
    assert labels() != first
    restore = "versions", f"maps/{asked}.tif", "--restore"
    ran = jobs.run(*restore, 1)
    assert ran.returncode == 0 and "2025.tif stays" in ran.stderr and labels() == first
    assert jobs.succeed(*restore, 1 if asked == 2022 else 3) == ran.stdout


@pytest.mark.parametrize("output", ["maps/{date}.tif", "{date}/map.tif", "{date}/of-{date}.tif"])
def test_a_restore_names_a_year_that_was_solved_against_a_held_date(output):
    for cost in 1, 5:
        jobs.succeed(*command([2022, 2023], output, "--change-cost", cost))
    jobs.succeed(*command([2023, 2024], output, "--hold", 2023))
    ran = jobs.run("versions", output.format(date=2022), "--restore", 1)
    assert ran.returncode == 0 and ran.stderr.count("stays") == 1
    assert f"{output.format(date=2024)} stays" in ran.stderr


@pytest.mark.parametrize("restores", [False, True], ids=["list", "restore"])
@pytest.mark.parametrize("asked", YEARS)
def test_any_date_leads_to_the_commit_of_a_killed_writer(bucket, asked, restores):
    """The writer is killed when 2023 is in place, and no other date is."""

    def shown():
        return [bucket.objects[f"{year}.tif"][0] for year in YEARS]

    def kill_in_the_middle(request):
        if shown()[1] != old[1] and "2024.tif" in request.key:
            writer.kill()
            return error(503, "SlowDown")
        return None

    label = command(YEARS, "s3://bucket/{date}.tif", "--change-cost")
    jobs.succeed(*label, 9)
    old, bucket.meddle = shown(), kill_in_the_middle
    writer = subprocess.Popen(jobs.command(*label, 0.1), stdout=subprocess.DEVNULL)
    assert writer.wait() == -9
    bucket.meddle = lambda request: None
    for words in [f"s3://bucket/{asked}.tif", *["--restore", 1] * restores], ["s3://bucket/2022.tif"]:
        jobs.succeed("versions", *words)
        assert [now == before for now, before in zip(shown(), old, strict=True)] == [restores] * 3
