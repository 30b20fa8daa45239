"""A VRT gives the pixels and the holes that GDAL reads in it, or is refused."""
import re

import numpy as np
import pytest
import rasterio

import jobs
import rasters
from rasters import LOGITS
from writers import ALPHA, BYTES, HOLES, OTHER, SCORES, TRUTH, assert_as_gdal_or_refused, mask_file, run, translate

pytestmark = pytest.mark.filterwarnings("ignore")


def edited(path, old, new):
    text, count = re.subn(old, new, path.read_text())
    assert count
    path.write_text(text)
    return path


def masked_by(vrt, file):
    source = f'<SimpleSource><SourceFilename relativeToVRT="1">{file}</SourceFilename><SourceBand>mask,1</SourceBand></SimpleSource>'
    return edited(vrt, "</VRTDataset>", f'<MaskBand><VRTRasterBand dataType="Byte">{source}</VRTRasterBand></MaskBand></VRTDataset>')


def alpha_declared_in_the_vrt(folder):
    """gdal_translate -of VRT -colorinterp_6 alpha"""
    vrt = translate(rasters.write(folder / "a.tif", np.concatenate([SCORES, ALPHA])), "")
    return edited(vrt, r'(band="6"[^>]*>)', r"\1<ColorInterp>Alpha</ColorInterp>")


def mask_of_a_files_alpha(folder):
    """gdal_translate -of VRT -b 1 -b 2 -b 3 -mask mask,1"""
    return masked_by(translate(rasters.write(folder / "a.tif", np.concatenate([BYTES[:3], ALPHA])), "bands=1,2,3"), "a.tif")


def mask_of_another_file(folder):
    rasters.write(folder / "clouds.tif", TRUTH, mask=~HOLES)
    return masked_by(translate(rasters.write(folder / "a.tif", SCORES), ""), "clouds.tif")


def mask_beside_the_vrt(folder):
    mask_file(folder, "a.vrt.msk")
    return translate(rasters.write(folder / "a.tif", SCORES), "")


@pytest.mark.parametrize("make", [alpha_declared_in_the_vrt, mask_of_a_files_alpha, mask_of_another_file, mask_beside_the_vrt])
def test_what_a_vrt_masks_gets_no_label(make, tmp_path):
    """F5."""
    vrt = make(tmp_path)
    with rasterio.open(vrt) as raster:
        shown = raster.read(raster.count) if raster.colorinterp[-1].name == "alpha" else raster.read_masks(1)
    assert ((shown == 0) == HOLES).all()
    assert_as_gdal_or_refused(vrt, tmp_path)


def some_bands_of_a_file(folder):
    """The band that is left out, such as a height or a cloud's probability, has gaps."""
    return translate(rasters.write(folder / "a.tif", np.concatenate([SCORES, np.where(HOLES, np.nan, SCORES[:1])])), "bands=1,2,3,4,5")


def overview_level(folder):
    """gdal_translate -of VRT -ovr 0, or gdalbuildvrt -oo OVERVIEW_LEVEL=0"""
    with rasterio.open(rasters.write(folder / "a.tif", SCORES), "r+") as raster:
        raster.build_overviews([2])
    return rasters.build_vrt(folder / "a.vrt", [folder / "a.tif"], "-oo", "OVERVIEW_LEVEL=0")


def one_file_twice(folder):
    first, second = rasters.write(folder / "a.tif", SCORES), rasters.write(folder / "b.tif", OTHER)
    return rasters.build_vrt(folder / "a.vrt", [first, second, first])


def nodata_for_each_band(folder):
    values = SCORES[:3].copy()
    values[1, HOLES] = -2
    return rasters.build_vrt(folder / "a.vrt", [rasters.write(folder / "a.tif", values)], "-srcnodata", "-1 -2 -3")


def inner_vrt_behind_a_link(folder):
    (folder / "2027").mkdir()
    rasters.write(folder / "a.tif", OTHER)
    (folder / "latest.vrt").symlink_to(rasters.build_vrt(folder / "2027/a.vrt", [rasters.write(folder / "2027/a.tif", SCORES)]))
    return rasters.build_vrt(folder / "outer.vrt", [folder / "latest.vrt"])


def narrower_without_properties(folder):
    return edited(translate(rasters.write(folder / "a.tif", SCORES), "ot=Int16"), "<SourceProperties[^>]*>", "")


def fewer_bits(folder):
    bits = '<Metadata domain="IMAGE_STRUCTURE"><MDI key="NBITS">6</MDI></Metadata><SimpleSource>'
    return edited(translate(rasters.write(folder / "a.tif", BYTES), ""), "<SimpleSource>", bits)


@pytest.mark.parametrize("make", [some_bands_of_a_file, overview_level, one_file_twice, nodata_for_each_band, inner_vrt_behind_a_link, narrower_without_properties, fewer_bits])
def test_a_vrt_gives_the_pixels_that_gdal_reads(make, tmp_path):
    """F22."""
    assert_as_gdal_or_refused(make(tmp_path), tmp_path)


@pytest.mark.parametrize("make", [alpha_declared_in_the_vrt, mask_of_a_files_alpha, some_bands_of_a_file, one_file_twice, inner_vrt_behind_a_link])
def test_the_common_ones_are_not_refused(make, tmp_path):
    """F5, F22."""
    rasters.assert_as_gdal_reads(make(tmp_path), tmp_path)


@pytest.mark.parametrize("before", ["<VRTRasterBand", "<SimpleSource", "<SrcRect"])
def test_an_element_that_we_do_not_know_is_refused(before, tmp_path):
    """F22. GDAL gains new ones with each release."""
    vrt = edited(translate(rasters.write(tmp_path / "a.tif", SCORES), ""), before, f"<Novelty/>{before}")
    why = rasters.refusal("label", vrt, *LOGITS, "--dry-run")
    assert "Novelty" in why and "gdal_translate" in why


@pytest.mark.parametrize("old, new", [("<VRTRasterBand", '<VRTRasterBand Scale="-1"'), ("<SimpleSource", '<SimpleSource Novelty="1"'), ("</SourceBand>", "</SourceBand><SourceBand>2</SourceBand>")])
def test_so_is_an_attribute_and_a_second_band_of_one_source(old, new, tmp_path):
    """F58. GDAL takes an attribute for an element of its name, and of two elements the first."""
    rasters.refusal("label", edited(translate(rasters.write(tmp_path / "a.tif", SCORES), ""), old, new), *LOGITS, "--dry-run")


def test_signed_bytes_have_the_same_holes_in_a_vrt(tmp_path):
    """F24. A nodata value of a byte type counts only if it is in every band."""
    values = np.int8(SCORES * 8)
    values[0, HOLES] = -128
    path = rasters.write(tmp_path / "a.tif", values, nodata=-128)
    for model in (path, rasters.build_vrt(tmp_path / "a.vrt", [path])):
        assert not (jobs.label(model, *LOGITS).labels == 255).any(), model.name


def test_a_zero_in_one_file_of_a_stack_is_no_hole(tmp_path):
    """F24. A nodata value of 0 counts only if it is in every file of a stack."""
    values = np.uint8(255 * rasters.softmax(3 * SCORES))
    files = [rasters.write(tmp_path / f"{i}.tif", band, nodata=0) for i, band in enumerate(values)]
    for options in [(), ("-vrtnodata", "255")]:
        vrt = rasters.build_vrt(tmp_path / "a.vrt", files, "-separate", *options)
        process = run("label", vrt, "--scores", "probabilities", "-o", tmp_path / "map.npy")
        holes = (np.load(tmp_path / "map.npy") == 255).sum() if process.returncode == 0 else 0
        assert holes == 0, f"{holes} pixels have no label with {options}"
