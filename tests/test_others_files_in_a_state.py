"""M502: --state replaces a job.json that is not Seamline's."""

import pytest

import jobs


def survives(folder, name):
    text = '{"owner": "ada", "notes": "the only copy"}'
    (folder / name).write_text(text)
    process = jobs.run("label", "mosaic:16x16,seed=1", "--state", folder, "-o", folder / "labels.npy")
    assert process.returncode in (0, 2)
    return any(path.is_file() and path.read_bytes() == text.encode() for path in folder.rglob("*"))


@pytest.mark.known_bug("M502")
def test_a_state_folder_keeps_a_job_file_of_the_users(tmp_path):
    assert survives(tmp_path, "job.json")


def test_it_keeps_a_file_of_another_name(tmp_path):
    assert survives(tmp_path, "run.json")
