"""What GDAL keeps beside a map never outlives that map."""
import subprocess

import pytest
import rasterio

import jobs
import rasters
from rasters import LOGITS
from writers import BYTES, EARLIER, FIRST, HOLES, LATER, OTHER, SCORES, SECONDS, TRUTH, first_category, holds, legend, needs_strace, run, succeed, traced

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def labels():
    return {model: jobs.label(model).labels for model in (FIRST, EARLIER, LATER)}


@pytest.mark.parametrize("out, ending", [("map.vrt", ".vrt.ovr"), ("map.png", ".png.ovr"), ("link.tif", ".tif.ovr")])
def test_a_new_map_is_not_shown_with_the_overviews_of_the_old(out, ending, tmp_path):
    """F7. The overviews are those of `gdaladdo -ro`, or of QGIS's "Build pyramids"."""
    out = real = tmp_path / out
    if out.stem == "link":
        real = rasters.write(tmp_path / "map.tif", TRUTH)
        out.symlink_to(real)
    small = lambda: rasterio.open(real).read(out_shape=(45, 50))
    succeed("label", rasters.write(tmp_path / "b.tif", OTHER), *LOGITS, "-o", out, "--overwrite")
    expected = small()
    succeed("label", rasters.write(tmp_path / "a.tif", SCORES), *LOGITS, "-o", out)
    rasters.write(tmp_path / f"map{ending}", small())
    succeed("label", tmp_path / "b.tif", *LOGITS, "-o", out)
    assert (small() == expected).all(), f"zoomed out, {(small() != expected).mean():.0%} of the pixels are the old map's"


def test_a_new_map_is_not_shown_with_the_mask_of_the_old(tmp_path):
    """F7."""
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False):
        rasters.write(tmp_path / "old.tif", TRUTH, mask=~HOLES)
    (tmp_path / "old.tif.msk").rename(tmp_path / "map.vrt.msk")
    succeed("label", rasters.write(tmp_path / "a.tif", BYTES), *LOGITS, "-o", tmp_path / "map.vrt")
    assert rasterio.open(tmp_path / "map.vrt").read_masks(1).all()


def test_a_new_map_is_not_shown_at_the_place_of_the_old(tmp_path):
    """F7."""
    out = rasters.write(tmp_path / "map.tif", TRUTH, tfw="yes")
    process = run("label", rasters.write(tmp_path / "a.tif", SCORES, crs=None, transform=None), *LOGITS, "-o", out, "--overwrite")
    assert process.returncode != 0 or rasterio.open(out).transform.is_identity, "a map that lies nowhere has the old one's place"


@needs_strace
def test_a_killed_writer_leaves_no_map_with_the_class_names_of_another(labels, tmp_path):
    """F16."""
    out = tmp_path / "map.tif"
    for call in ("/^rename", "/^unlink"):
        for step in range(1, 30):
            succeed("label", EARLIER, *legend(tmp_path / "old.json", "old"), "-o", out)
            arguments = ("label", LATER, *legend(tmp_path / "new.json", "new"), "-o", out)
            if subprocess.run(traced(call, f"signal=KILL:when={step}", *arguments), capture_output=True, timeout=SECONDS).returncode == 0:
                break
            own = "new0" if holds(out, labels[LATER]) else "old0"
            assert first_category(out) in (own, None), f"killed at {call} number {step}"
