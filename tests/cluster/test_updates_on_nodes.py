"""`label --update` on a cluster gives what one process does, whoever reads the model and whoever writes the map."""

import numpy as np
import pytest
import rasterio

import rasters
import rig

OPTIONS = ("--scores", "logits", "--tile", 48)


@pytest.mark.parametrize("how", [(), ("--upload",), ("--detach",), ("--detach", "--upload")])
def test_nodes_update_a_map_as_one_process_does(up, tmp_path, how):
    cluster, logits, pins = (
        up(3, "--allow-write", tmp_path),
        rasters.speckled(1, 200, 1100)[1],
        np.full((200, 1100), 255, np.uint8),
    )

    def label(name, *more):
        files = (
            "--pins",
            tmp_path / "pins.tif",
            "-o",
            tmp_path / f"{name}.vrt",
            "--confidence",
            tmp_path / f"{name}.tif",
        )
        last = rasters.run(
            "label", tmp_path / "logits.tif", *OPTIONS, *["--min-area", 30] * (len(how) == 2), *files, *more
        )
        done = rasters.run("watch", last["job"], "--cluster", cluster.folder) if "--detach" in more else last
        assert "--update" not in more or done["update"]["undone_tiles"] == 1
        return [done.get(key) for key in ("score", "bound", "digest", "update")], [
            rasters.read(it).tobytes() for it in files[3::2]
        ]

    for step in range(3):
        logits[:, 40 * step : 40 * step + 30, 1000:1050] = logits[::-1, 40 * step : 40 * step + 30, 1000:1050].copy()
        pins[48:96, 96 * step : 96 * step + 48] = step
        pins[50, :step] = 255
        rasters.write(tmp_path / "logits.tif", logits)
        rasters.write(tmp_path / "pins.tif", pins)
        update = ["--update"] * (step > 0)
        # The last update is made in one process, from a map that the nodes have made.
        assert label("alone", *update, "--threads", 2) == label(
            "nodes", *update, *["--cluster", cluster.folder, *how] * (step < 2)
        )


def test_nodes_update_a_large_mosaic_where_they_are_told_and_at_far_pins(up, tmp_path):
    cluster, far = up(3, "--allow-write", tmp_path), 539_000

    def write(name, left, values):
        return rasters.write(tmp_path / name, values, transform=rasterio.Affine(1, 0, 5e5 + left, 0, -1, 4e6))

    files = [write(f"{left}.tif", left, rasters.speckled(left, 40, 300)[1]) for left in (0, 300_000, far)]
    rasters.build_vrt(tmp_path / "logits.vrt", files)
    command = "label", tmp_path / "logits.vrt", "--scores", "logits", "--tile", 512, "-o"
    alone, nodes = (*command, tmp_path / "alone.vrt"), (*command, tmp_path / "nodes.vrt", "--cluster", cluster.folder)
    assert rasters.run(*alone)["digest"] == rasters.run(*nodes)["digest"]
    changed = write("300000.tif", 300_000, rasters.speckled(1, 40, 300)[1])
    update = "--update", "--pins", write("pins.tif", far, np.ones((9, 9), np.uint8))
    job = rasters.run(*nodes, *update, "--changed", changed, "--detach")["job"]
    done, expected = rasters.run("watch", job, "--cluster", cluster.folder), rasters.run(*alone, *update)
    assert all(done[key] == expected[key] for key in ("score", "bound", "digest", "update"))
    assert rasters.run(*nodes, *update)["update"]["changed_tiles"] == 0


def test_an_update_outlives_its_nodes(up, tmp_path):
    cluster, model = up(4), rig.write_frustrated(tmp_path, 120, seed=1)
    options = (model, "--tile", 24, "--tolerance", 0, "--patience", 100, "--max-rounds")
    for name in ("alone.npy", "nodes.npy"):
        rig.Client(tmp_path / name, *options, 3).job()
    np.save(model / "scores.npy", np.load(model / "scores.npy") * (np.arange(120) > 30)[:, None])
    expected = rig.Client(tmp_path / "alone.npy", *options, 100, "--update").job()
    leader = cluster.leader()
    client = rig.Client(tmp_path / "nodes.npy", *options, 100, "--update", "--cluster", cluster.folder)
    cluster.clients.append(client)
    client.advance(3)
    cluster.kill(leader)
    cluster.finish(client, expected)
