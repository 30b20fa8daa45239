"""Neither a user's priorities nor a small worker may take time or room from others."""

import subprocess

import jobs
import network
import rig
import users


def test_a_second_priority_gives_a_user_no_more_time(up, tmp_path):
    cluster = up(1, "--memory", "512MiB", "--disk", "1GiB")
    tokens = {name: users.add(cluster, name) for name in ("ann", "bob")}
    config = {"tile": 64, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}
    request = {"model": str(rig.write_frustrated(tmp_path, 192, seed=1)), "config": config}
    for user, priority in ("ann", "normal"), ("bob", "normal"), ("bob", "low"):
        users.submit(cluster, tokens[user], request | {"key": priority, "priority": priority})

    def rounds():
        listed = cluster.get("jobs")
        return [sum(job["saved_round"] for job in listed if job["user"] == user) for user in tokens]

    before = rig.until(lambda: (now := rounds())[0] > 40 and now, "a start")
    after = rig.until(lambda: (now := rounds())[0] > before[0] + 200 and now, "200 rounds")
    assert after[1] - before[1] < 1.13 * (after[0] - before[0])


def test_a_small_worker_that_joins_takes_no_room_away(up, tmp_path):
    cluster = up(3, "--memory", "8GiB", "--disk", "1000GiB")
    options = {
        "data": tmp_path / "w",
        "credentials": cluster.credentials,
        "listen": f"{network.loopback_address()}:9000",
        "machine": "w",
    }
    options |= {
        "join": cluster.addresses()[0],
        "cluster-id": cluster.get("node")["cluster"],
        "threads": 1,
        "memory": "128MiB",
    }
    flags = [f"--{key}={value}" for key, value in options.items()]
    with subprocess.Popen(
        jobs.command("node", "--worker", "--disk", "1000GiB", *flags), stderr=subprocess.DEVNULL
    ) as worker:
        try:
            rig.until(lambda: len(cluster.get("usage")) == 4, "the worker")
            cluster.ask("label", "mosaic:100000x100000", "--dry-run")
        finally:
            worker.kill()
