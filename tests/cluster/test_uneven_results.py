"""A result whose shards differ in size comes to rest."""

import contextlib
import os
import random
import signal
import subprocess
import time

import network
import rig
import users


def test_an_idle_cluster_stops_moving_results(tmp_path):
    cluster, node = rig.Cluster(tmp_path / "cluster"), None
    try:
        cluster.up("--nodes", 3, "--threads", 1, "--memory", "1GiB", "--disk", "128MiB")
        job = cluster.ask(
            "marginals",
            rig.write_frustrated(tmp_path, 520, 1),
            "--tile",
            512,
            "--shards",
            4,
            "--max-rounds",
            1,
            "--detach",
        )[0]["job"]
        rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the archive")
        for token in cluster.token(), users.add(cluster, "ada"):  # The three disks become two fifths full.
            for _ in range(12):
                users.put_blob(cluster, token, random.randbytes(2 << 20))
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
            "memory": "1GiB",
            "disk": "8MiB",
        }
        node = subprocess.Popen(
            [rig.jobs.binary(), "node", *(f"--{k}={v}" for k, v in options.items())],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        rig.until(lambda: len(cluster.get("usage")) == 4, "the fourth node")
        sizes, written = {}, []
        for _ in range(5):
            end = time.time() + 10
            while time.time() < end:
                for path in (tmp_path / "w/files").glob("*"):
                    with contextlib.suppress(OSError):
                        sizes[path.name] = max(sizes.get(path.name, 0), path.stat().st_size)
                time.sleep(0.05)
            written.append(sum(sizes.values()))
        assert written[-1] - written[1] < 1 << 20, written
    finally:
        if node:
            os.killpg(node.pid, signal.SIGKILL)
        cluster.close(quietly=True)
