"""Admission, uploads and the nodes themselves must agree on how much room there is."""

import json
import random

import pytest

import jobs
import rig
import users


def test_a_model_of_4096_tiles_can_be_uploaded(up, tmp_path):
    arguments = ("label", rig.write_frustrated(tmp_path, 512, seed=1), "--tile", 8, "--upload", "--dry-run")
    assert up(1, "--memory", "2GiB").ask(*arguments)[0]["tiles"] == 4096


def test_a_job_that_waits_for_disk_is_logged_once(up):
    cluster = up(3, "--memory", "1GiB", "--disk", "512MiB")
    request = {"key": "large", "model": "mosaic:1792x1792"}
    assert users.small_job_ends(cluster, cluster.token(), 60)
    estimate = json.loads(users.ask(cluster.addresses()[0], cluster.token(), "POST", "estimate", request)[1])
    # The job's estimate includes the part of each disk that no job may fill. Two copies of an upload are sure to be there.
    spare = estimate["disk_available_bytes"] - estimate["disk_needed_bytes"] * 27 // 32
    for _ in range(spare // 2 // (8 << 20) + 2):
        users.put_blob(cluster, cluster.token(), random.randbytes(8 << 20))
    assert users.small_job_ends(cluster, cluster.token(), 60)
    job = users.submit(cluster, cluster.token(), request)
    reason = rig.until(lambda: cluster.status(job)["reason"], "it to wait")
    users.put_blob(cluster, cluster.token(), random.randbytes(8 << 20))
    rig.until(lambda: cluster.status(job)["reason"] != reason, "another amount")
    assert cluster.status(job)["state"] == "queued"
    assert 0 < cluster.count_in_logs(f"{job} is Queued") <= cluster.count_in_logs("this node leads")


def upload(cluster, token, kibibytes):
    blob = random.randbytes(kibibytes << 10)
    return users.ask(cluster.addresses()[0], token, "POST", "blobs", blob)[0] == 200


def use_up_the_uploads(cluster, token):
    for kibibytes in 512, 64, 8:
        while upload(cluster, token, kibibytes):
            pass


def test_two_users_keep_no_third_from_uploading(up):
    cluster = up(1, "--disk", "16MiB")
    for name in "ada", "bob":
        use_up_the_uploads(cluster, users.add(cluster, name))
    assert upload(cluster, users.add(cluster, "eve"), 256)


@pytest.mark.known_bug("G6", fails_with="assert 0 == 3")
def test_a_dry_run_foretells_the_refusal_of_an_upload(up, tmp_path):
    cluster = up(1, "--disk", "16MiB")
    use_up_the_uploads(cluster, cluster.token())
    command = ("label", rig.write_frustrated(tmp_path, 128, seed=1), "--upload", "--max-rounds", 1)
    foretold, outcome = (jobs.run(*command, how, "--cluster", cluster.folder) for how in ("--dry-run", "--detach"))
    assert foretold.returncode == outcome.returncode


def test_a_job_gets_no_more_shards_than_the_nodes_can_list(up):
    """Beside its own tiles, a leader was measured to hold 7.5 kB for each of a job's shards."""
    cluster = up(3, "--memory", "256MiB", "--disk", "4GiB")
    command = ("label", "mosaic:440x440", "--tile", 2, "--shards", 100_000, "--dry-run")
    assert cluster.ask(*command)[0]["shards"] * 7500 < (256 << 20) / 2


@pytest.mark.known_bug("Q14", fails_with="refused: the job needs")
def test_five_small_nodes_take_a_small_graph(up):
    cluster = up(5, "--memory", "256MiB")
    cluster.ask("label", "regions:3000", "--tile", 300, "--tolerance", 0, "--dry-run")


def test_an_admitted_job_starts_on_an_idle_cluster_or_says_what_to_forget(up):
    cluster = up(1, "--memory", "384MiB", "--disk", "200GiB")

    def call(method, path, body=None):
        return json.loads(users.ask(cluster.addresses()[0], cluster.token(), method, path, body)[1])

    def request(rows):
        return {"key": f"{rows} rows", "model": f"mosaic:{256 * rows}x4096"}

    fits, too_many = 1, 20_000
    while too_many - fits > 1:
        rows = (fits + too_many) // 2
        fits, too_many = (fits, rows) if call("POST", "estimate", request(rows))["refusal"] else (rows, too_many)
    first, largest = (call("POST", "jobs", request(rows))["job"] for rows in (fits // 2, fits))
    for batch in range(0, 800, 16):
        small = [{"key": str(number), "model": "mosaic:4x4"} for number in range(batch, batch + 16)]
        rig.side_by_side(lambda body: call("POST", "jobs", body), small)
    call("POST", f"jobs/{first}/cancel")
    call("DELETE", f"jobs/{first}")
    has_started = users.within(2, lambda: users.state(cluster, largest) == "running")
    assert has_started or "forg" in call("GET", f"jobs/{largest}")["reason"]


def test_a_job_is_admitted_only_to_the_disk_that_the_nodes_will_give_it(up, tmp_path):
    cluster = up(3, "--memory", "512MiB", "--disk", "6000KiB")
    settings = ("--tile", 32, "--tolerance", 0, "--max-rounds", 60, "--dry-run", "--cluster", cluster.folder)
    # Its 17.3 MiB are more than the 27/32 of these disks that a job's copies may fill.
    assert jobs.run("marginals", rig.write_frustrated(tmp_path, 192, seed=1), *settings).returncode == 3


def test_a_dry_run_that_lacks_memory_tells_the_same_disk():
    def dry_run(memory):
        outcome = jobs.run(
            "label",
            "mosaic:200000x200000",
            "--threads",
            1,
            "--memory",
            memory,
            "--disk",
            "1000GiB",
            "--dry-run",
            "--json",
        )
        return jobs.events_of(outcome.stdout)[0]

    short, ample = dry_run("512MiB"), dry_run("16GiB")
    assert "memory" in short["refusal"] and not ample["refusal"]
    # What does not fit in memory is spilled.
    assert short["disk_needed_bytes"] < 2 * ample["disk_needed_bytes"]


def test_a_local_cluster_that_has_grown_keeps_three_copies(up):
    cluster = up(1)
    cluster.add(), cluster.add()
    users.put_blob(cluster, cluster.token(), b"precious")
    assert users.within(10, lambda: len(list(cluster.folder.glob("n*/files/blob-*"))) == 3)


def test_what_two_nodes_held_gets_a_third_copy_on_an_added_one(up):
    cluster = up(2)
    job = cluster.ask("label", "mosaic:32x32", "--tile", 16, "--detach")[0]["job"]
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    shards = cluster.status(job)["shards"]
    cluster.add()

    def copies() -> list[int]:
        status, body = users.ask(cluster.addresses()[0], cluster.token(), "GET", "usage")
        return [node["copies"] for node in json.loads(body)] if status == 200 else []

    rig.until(lambda: copies() == [shards] * 3, "a copy on each node")
