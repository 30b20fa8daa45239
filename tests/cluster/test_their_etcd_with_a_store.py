"""The user's own etcd goes back, and the store does not."""

import asyncio
import contextlib
import shutil
import threading

import network
import rig
from test_faults_of_the_store import STORE, keys
from test_restoring_their_etcd import LoneEtcd


def far_away(url, seconds):
    """The URL of a relay that takes so long each way."""
    ip, way, loop = url.split(":")[1][2:], network.Distant.__new__(network.Distant), asyncio.new_event_loop()
    way.delay = seconds

    async def relay(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(ip, 9000)
            await asyncio.gather(way.carry(reader, far_writer), way.carry(far_reader, writer))

    loop.run_until_complete(asyncio.start_server(relay, ip, 9001))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"http://{ip}:9001"


def test_results_in_the_store_outlast_a_snapshot_from_before_their_archiving(up, bucket, tmp_path):
    etcd = LoneEtcd(tmp_path)
    (model := tmp_path / "model").mkdir()
    with etcd.running():
        cluster = up(1, "--etcd", far_away(etcd.urls[0], 0.1), "--store", STORE)
        client = cluster.follow(rig.write_frustrated(model, 64, seed=1), "--tile", 32, "--max-rounds", 3)
        labels = client.job().labels
        etcd.control("snapshot", "save", tmp_path / "snapshot")
        rig.until(lambda: not keys(bucket, "logs"), "the logs to go")
        cluster.kill("n1")
    shutil.rmtree(model)
    shutil.rmtree(etcd.data)
    etcd.control("snapshot", "restore", tmp_path / "snapshot", *etcd.member)
    with etcd.running():
        cluster.start("n1")
        rig.until(lambda: cluster.recover()["recovered"], "etcd to be halted")
        assert (cluster.fetch(client.id()) == labels).all()
