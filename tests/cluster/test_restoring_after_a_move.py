"""A result that has moved into an added store outlasts a restore of the user's own etcd."""

import shutil

import rig
from test_adding_a_store import await_move
from test_damage_in_their_etcd import ask, values
from test_faults_of_the_store import STORE
from test_restoring_their_etcd import LoneEtcd
from vouching import all_serve, finish


def test_a_moved_result_outlasts_a_backup_of_etcd_from_before_its_archiving(bucket, up, tmp_path):
    etcd = LoneEtcd(tmp_path)
    (model := tmp_path / "model").mkdir()
    with etcd.running():
        cluster = up(3, "--etcd", etcd.urls[0])
        client = cluster.follow(rig.write_frustrated(model, 96, seed=1), "--tile", 16, "--max-rounds", 4)
        labels, job = client.job().labels, client.id()
        cluster.down()
        backup = values(etcd)

        cluster.up("--store", STORE)
        await_move(cluster, job)
        later = finish(cluster, "n1", "stored")
        rig.until(lambda: cluster.count_in_logs(f"job {later} is archived"), "the disks to drop their copies")
        shutil.rmtree(model)
        cluster.down()

        for key in values(etcd):
            ask(etcd, "deleterange", key=key)
        etcd.put(backup.items())
        cluster.start(*cluster.pids)
        rig.until(lambda: cluster.recover()["recovered"], "the recovery")
        all_serve(cluster, job)
        response, body = cluster.call(cluster.addresses()[0], "GET", f"jobs/{job}/labels")
        assert response.status == 200, body
        assert (cluster.fetch(job) == labels).all()
