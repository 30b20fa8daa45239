"""A result by its address, the classes in its summary, and `--require-converged`."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio

import jobs
import rasters
import rig

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


@pytest.mark.parametrize("first_code", [1, 300])
def test_gdal_opens_a_result_by_its_address(calm, first_code):
    classes = [{"name": name, "value": first_code + at, "color": "#0a141e"} for at, name in enumerate("abc")]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    rasters.write("logits.tif", rasters.speckled(1, 700, 1100, 3)[1], mask=np.tri(700, 1100, 500, bool))
    order = "label", "logits.tif", *rasters.LOGITS, "--legend", "legend.json", "--cluster", calm.folder
    path = f"/v1/jobs/{jobs.events_of(jobs.succeed(*order, '-o', 'map.tif', '--json'))[0]['job']}/map.tif"
    with (
        rasterio.Env(GDAL_HTTP_HEADERS=f"Authorization: Bearer {calm.token()}"),
        rasterio.open(f"http://{calm.addresses()[1]}{path}") as served,
        rasterio.open("map.tif") as written,
    ):
        labels = written.read(1)
        assert (served.crs, served.transform, served.nodata) == (written.crs, written.transform, written.nodata)
        assert (served.read(1) == labels).all() and served.tags()[f"CLASS_{first_code}"] == "a"
        assert (served.read(1, out_shape=(175, 275)) == labels[::4, ::4]).all()
        assert first_code > 255 or served.colormap(1)[1] == (10, 20, 30, 255)

    def ask(query, **more):
        return calm.call(
            calm.addresses()[0], "GET", path + query, headers={"Authorization": f"Bearer {calm.token()}"} | more
        )

    Path("part.tif").write_bytes(whole := ask("?window=250,3,300x20")[1])
    with rasterio.open("part.tif") as part:
        assert (part.read(1) == labels[250:550, 3:23]).all() and part.xy(0, 0, offset="ul") == rasters.TRANSFORM @ (
            3,
            250,
        )
    for text, wanted in {"5-70000": whole[5:70001], "-9": whole[-9:], "99-": whole[99:]}.items():
        assert ask("?window=250,3,300x20", Range=f"bytes={text}")[1] == wanted
    assert ask("", Range="bytes=99999999-")[0].status == 416
    assert calm.call(calm.addresses()[0], "GET", path, headers={})[0].status == 401


def test_a_summary_has_the_share_of_each_class():
    logits = np.float32([np.arange(40) < 30, np.arange(40) >= 30])[:, None].repeat(9, 1) * 9 - 1
    rasters.write("logits.tif", logits, mask=np.broadcast_to(np.arange(40) >= 15, (9, 40)))
    assert "class 0 60.0%, class 1 40.0%\n" in jobs.succeed("label", "logits.tif", *rasters.LOGITS, "-o", "map.tif")


def test_a_job_that_does_not_converge_can_be_kept_from_replacing_a_map(up, tmp_path):
    cluster, model = up(3, "--allow-write", tmp_path), rig.write_frustrated(tmp_path, 64, seed=1)
    jobs.succeed("label", "mosaic:64x64", "-o", "map.tif", "--require-converged")
    before, order = (
        Path("map.tif").read_bytes(),
        ("label", model, "--max-rounds", 1, "-o", "map.tif", "--require-converged"),
    )
    assert "saved as" in rasters.refusal(*order, code=1)
    job = rasters.run(*order, "--cluster", cluster.folder, "--detach")["job"]
    assert "ended as round_limit" in rasters.refusal("watch", job, "--cluster", cluster.folder, code=1)
    assert Path("map.tif").read_bytes() == before and cluster.fetch(job).shape == (64, 64)
