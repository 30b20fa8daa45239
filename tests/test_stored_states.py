"""The `--state` folders of earlier releases still give what they have saved. tests/corpus has them."""

import itertools
import json
import shutil
from pathlib import Path

import pytest

import corpus
import jobs

every_release = pytest.mark.parametrize("release", corpus.RELEASES)
converted = pytest.mark.parametrize("release", corpus.CONVERTED)


@pytest.fixture
def expected(release, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    corpus.unpack(release, "inputs", tmp_path)
    return corpus.unpack(release, "state", tmp_path)


def has_this_engine(expected):
    return expected["label"]["report"]["engine"] in jobs.succeed("--version")


def fetch(folder):
    """The report, and the digest of the file."""
    (report,) = jobs.events_of(jobs.succeed("fetch", "--state", folder, "-o", "out.npy", "--json"))
    return report, corpus.digest_of_file(Path("out.npy"))


@pytest.mark.parametrize("name", ["label", "marginals", "raster"])
@every_release
def test_a_finished_job_is_fetched_without_its_input(expected, name):
    report, digest = fetch(f"state/{name}")
    assert (report["digest"], digest) == (expected[name]["report"]["digest"], expected[name]["digest"])


@pytest.mark.parametrize("name", ["label", "marginals", "raster"])
@every_release
def test_the_command_of_a_finished_job_writes_its_old_result(release, expected, name, tmp_path):
    spec = Path(f"state/{name}/job.json")
    spec.write_text(spec.read_text().replace(f"/var/corpus/{release}", str(tmp_path)))
    command = *expected[name]["command"].split(), "--state", f"state/{name}", "-o", "out.npy", "--json"
    if (release, name) == ("0.2.0", "raster"):
        # That release took another stamp of a file, so nothing shows that the raster is the same.
        assert "fetch --state" in jobs.run(*command).stderr
        return
    done = jobs.events_of(jobs.succeed(*command))[-1]
    assert done | {"stats": None} == expected[name]["report"] | {"stats": None}
    assert corpus.digest_of_file(Path("out.npy")) == expected[name]["digest"]


@pytest.mark.parametrize("change", [("seed=1", "seed=2"), ("32", "48"), ("--tile", "--window 0,0,8x8 --tile")])
@every_release
def test_another_command_is_not_given_the_old_result(expected, change):
    process = jobs.run(*expected["label"]["command"].replace(*change).split(), "--state", "state/label", "-o", "x.npy")
    reason = "other settings" if has_this_engine(expected) else "may differ"
    assert process.returncode == 2 and reason in process.stderr and not Path("x.npy").exists()


@pytest.mark.parametrize("field", [{"bias": 3}, {"smoothing": 0.5}])
@every_release
def test_a_legend_that_has_gained_a_field_is_not_given_the_old_result(release, expected, field, tmp_path):
    spec, legend = Path("state/raster/job.json"), Path("inputs/legend.json")
    spec.write_text(spec.read_text().replace(f"/var/corpus/{release}", str(tmp_path)))
    classes = json.loads(legend.read_text())["classes"]
    legend.write_text(json.dumps({"classes": [classes[0] | field, *classes[1:]]}))
    process = jobs.run(*expected["raster"]["command"].split(), "--state", "state/raster", "-o", "x.npy")
    assert process.returncode == 2 and "holds a job" in process.stderr and not Path("x.npy").exists()


@every_release
def test_an_unfinished_job_says_how_to_run_it_again_and_serves_its_saved_round(expected):
    unfinished = expected["unfinished"]
    if not has_this_engine(expected):
        process = jobs.run(*unfinished["command"].split(), "--state", "state/unfinished", "-o", "out.npy")
        assert process.returncode == 2 and "fetch --state" in process.stderr and "an empty folder" in process.stderr
    report, digest = fetch("state/unfinished")
    assert report["score"] >= unfinished["by_round"][str(unfinished["shown"])]["report"]["score"]
    assert digest == unfinished["by_round"][str(report["round"])]["digest"]


@pytest.mark.parametrize("call", ["mkdir", "write", "fsync", "rename", "unlink", "rmdir"])
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace, to kill the program at a system call")
@converted
def test_a_conversion_that_is_killed_at_any_call_loses_nothing(expected, call):
    for count in itertools.count(1):
        folder = shutil.copytree("state/label", Path(f"killed-{count}"))
        corpus.kill_at(call, count, jobs.command("fetch", "--state", folder, "-o", "out.npy"))
        was_converted = (folder / corpus.MARKER).exists()
        assert fetch(folder)[1] == expected["label"]["digest"]
        if was_converted:
            break
    assert count > 1


@converted
def test_a_conversion_that_fails_leaves_the_old_folder_as_it_was(expected):
    Path("state/label/files/999999999999.log").mkdir()
    before = {path: path.is_file() and path.read_bytes() for path in Path("state").rglob("*")}
    process = jobs.run("fetch", "--state", "state/label", "-o", "out.npy")
    assert process.returncode == 2 and "999999999999.log" in process.stderr
    assert {path: path.is_file() and path.read_bytes() for path in Path("state").rglob("*")} == before


@converted
def test_an_old_copy_that_is_put_over_the_converted_folder_is_refused_and_left_alone(expected):
    backup = shutil.copytree("state/label", "backup")
    fetch("state/label")
    shutil.copytree(backup, "state/label", dirs_exist_ok=True)
    before = {path: path.read_bytes() for path in Path("state/label/files").iterdir()}
    process = jobs.run("fetch", "--state", "state/label", "-o", "out.npy")
    assert process.returncode == 2 and "an old copy" in process.stderr
    assert {path: path.read_bytes() for path in Path("state/label/files").iterdir()} == before


@every_release
def test_an_opened_folder_has_no_name_by_which_an_earlier_release_would_take_it(expected):
    fetch("state/label")
    assert [path.name for path in Path("state/label").glob("*-[0-9]")] == [corpus.MARKER]


@every_release
def test_an_old_folder_that_a_later_release_has_opened_is_refused(expected):
    fetch("state/label")
    Path("state/label", corpus.MARKER).rename("state/label/format-99")
    process = jobs.run("fetch", "--state", "state/label", "-o", "out.npy")
    assert process.returncode == 2 and "another format" in process.stderr
