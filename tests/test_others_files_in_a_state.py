"""--state leaves the user's own files in that folder as they are."""

import pytest

import jobs

TEXT = '{"owner": "ada", "notes": "the only copy"}'


def label(folder, *options):
    return jobs.run("label", "mosaic:16x16,seed=1", "--state", folder, "-o", folder / "labels.npy", *options)


def test_no_file_that_a_state_folder_holds_replaces_one_of_the_users(tmp_path):
    (tmp_path / "used").mkdir()
    assert label(tmp_path / "used").returncode == 0
    names = {path.name for path in (tmp_path / "used").iterdir()} - {"labels.npy", ".seamline"}
    assert "job.json" in names
    for name in names:
        (folder := tmp_path / f"with {name}").mkdir()
        (folder / name).write_text(TEXT)
        for _ in range(2):
            assert label(folder).returncode in (0, 2)
            assert (folder / name).read_text() == TEXT


@pytest.mark.parametrize("is_used", [False, True], ids=["a new folder", "one that has refused a job"])
def test_a_job_file_of_the_users_is_named_in_the_refusal(tmp_path, is_used):
    if is_used:
        assert label(tmp_path, "--disk", "1KiB").returncode == 3
    (tmp_path / "job.json").write_text(TEXT)
    refused = label(tmp_path)
    assert refused.returncode == 2 and "job.json" in refused.stderr
    assert (tmp_path / "job.json").read_text() == TEXT


def test_a_file_of_another_name_is_no_obstacle(tmp_path):
    (tmp_path / "run.json").write_text(TEXT)
    assert label(tmp_path).returncode == 0
    assert (tmp_path / "run.json").read_text() == TEXT
