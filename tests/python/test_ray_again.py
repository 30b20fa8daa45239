"""What a second `start` and a lost disk do to the nodes on Ray."""

import socket

import pytest
import ray

import rig
import seamline
import seamline.ray

pytestmark = pytest.mark.filterwarnings("ignore:Ray had fewer")


def start(folder, **options):
    return seamline.ray.start(
        folder / "team", data=str(folder / "disks"), threads=1, memory="512MiB", timeout=300, **options
    )


def test_a_second_start_harms_no_sound_node_and_a_node_comes_back_without_its_folder(cloud, tmp_path):
    cloud.up(1)
    cluster = start(tmp_path)
    (first,) = cluster.nodes()
    with pytest.raises(seamline.BadInput, match="are running with"):
        start(tmp_path, allow_read=[str(tmp_path / "models")])

    with socket.create_server((cloud.hosts[1], 7400)):
        cloud.join(1)
        rig.until(lambda: len(cluster.nodes()) == 2, "a second node")
        with pytest.warns(UserWarning, match=f"{cloud.hosts[1]}:7400 cannot start"):
            assert first in start(tmp_path).nodes()
        (tmp_path / "disks" / cloud.hosts[1]).rename(tmp_path / "lost")
    rig.until(lambda: sum(node["up"] for node in cluster.client.nodes()) == 2, "the second node")
    assert cluster.client.submit("mosaic:64x64").result().converged


def test_a_folder_that_cannot_be_made_is_named_and_can_be_mended(cloud, tmp_path):
    cloud.up(1)
    (tmp_path / "file").touch()
    with pytest.raises(seamline.Failed, match=r"cannot start.*file/disks"):
        seamline.ray.start(tmp_path / "team", data=str(tmp_path / "file/disks"), timeout=300)
    cluster = start(tmp_path)

    (obstacle := tmp_path / "disks" / cloud.hosts[1]).touch()
    cloud.join(1)
    rig.until(lambda: len(cluster.nodes()) == 2, "a second node")
    with pytest.warns(UserWarning, match=f"{cloud.hosts[1]}:7400 cannot start.*File exists"):
        start(tmp_path)
    obstacle.unlink()
    rig.until(lambda: sum(node["up"] for node in cluster.client.nodes()) == 2, "the second node")


def test_a_keeper_that_ray_has_given_up_on_is_replaced_and_its_disk_stays_its_own(cloud, tmp_path):
    cloud.up(1)
    cluster = start(tmp_path)
    (first,) = cluster.nodes()
    (keeper,) = (it for it in ray.util.list_named_actors(all_namespaces=True) if "-" in it["name"])
    ray.kill(ray.get_actor(**keeper))
    rig.until(lambda: {node["pid"] for node in cluster.nodes()} - {first["pid"], None}, "another node")

    with pytest.raises(seamline.Failed, match="is in use by the nodes of an earlier start"):
        seamline.ray.start(tmp_path / "other", data=str(tmp_path / "disks"), timeout=1)
    assert cluster.client.submit("mosaic:64x64").result().converged
