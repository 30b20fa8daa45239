"""An operator drains, recovers and configures a cluster on Ray."""

import pytest
import ray

import rig
import seamline.ray
import users


def start(folder, timeout=300, **options):
    disks = str(folder / "disks")
    return seamline.ray.start(folder / "team", data=disks, threads=1, memory="512MiB", timeout=timeout, **options)


def test_a_drained_node_stays_out_until_the_next_start(cloud, tmp_path):
    cloud.up(4)
    cluster, host = start(tmp_path), cloud.hosts[3]
    address = f"{host}:7400"

    def is_up():
        return any(node["up"] and node["address"] == address for node in cluster.client.nodes())

    def is_listed():
        return address in [node["address"] for node in cluster.nodes()]

    rig.succeed("drain", address, "--cluster", tmp_path / "team")
    rig.until(lambda: not is_listed() and not is_up(), "its end")
    [machine] = [id for id, its_host in seamline.ray.ray_nodes().items() if its_host == host]
    [keeper] = [it for it in ray.util.list_named_actors(all_namespaces=True) if it["name"].endswith(machine)]
    ray.kill(ray.get_actor(**keeper), no_restart=False)
    assert not users.within(8, is_up)
    rig.until(lambda: not is_listed(), "the next keeper")
    assert len(start(tmp_path).nodes()) == 3
    cluster.stop()
    assert len(start(tmp_path).nodes()) == 4 and is_up()


def test_a_stopped_cluster_that_has_lost_a_machine_can_be_recovered(cloud, tmp_path):
    cloud.up(3)
    with start(tmp_path) as cluster:
        job = cluster.client.submit("mosaic:64x64")
        digest = job.result().digest
    cloud.kill(2)
    rig.until(lambda: len(seamline.ray.ray_nodes()) == 2, "Ray to notice")
    with pytest.raises(
        seamline.ray.NotServing, match=f"{cloud.hosts[2]}:7400, which do not run.*cluster recover"
    ) as waiting:
        start(tmp_path, timeout=15)
    rig.succeed("cluster", "recover", tmp_path / "team")
    assert job.result().digest == digest
    assert start(tmp_path).nodes() == waiting.value.cluster.nodes()


@pytest.mark.filterwarnings("ignore:Ray had fewer")
def test_a_switch_of_a_node_is_a_keyword(cloud, tmp_path):
    cloud.up(1)
    with start(tmp_path, log_json=True, etcd_unprotected=False):
        [log] = tmp_path.glob("disks/*/node.log")
        assert log.read_text().startswith("{")
