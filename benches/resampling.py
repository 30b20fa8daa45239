"""What resampling adds to the processor time of a labeling, against a copy by gdalwarp, and how far the labels agree.

    tools/watershed.py DIR --size 3072x3072 --classes 5 --seed SEED
    benches/resampling.py DIR [--program PATH] [--repeats N]

The watershed is put into a UTM zone, and labeled in the European grid, which is turned against that by 4 degrees.
"""

import argparse
import resource
import subprocess
from pathlib import Path

import numpy as np
import rasterio
import zarr
from rasterio.transform import Affine

CREATION = {"tiled": "yes", "blockxsize": 512, "blockysize": 512, "compress": "zstd", "zstd_level": 1}
LAYOUTS = {"probabilities": {"interleave": "band", "photometric": "minisblack", "nodata": 0}, "image": {}}
LABEL = "--scores probabilities --trust-input --overwrite --threads 4"
GRID = "--crs EPSG:3035 --resolution 1"


def seconds(folder: Path, *commands: str) -> float:
    """Those of the processor."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    for command in commands:
        subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def lay_out(folder: Path, name: str) -> None:
    source = zarr.open_array(folder / f"{name}.zarr")
    bands, height, width = source.shape
    where = {"crs": "EPSG:32633", "transform": Affine(1, 0, 500_000, 0, -1, 5_540_000)}
    size = {"count": bands, "height": height, "width": width, "dtype": "uint8"}
    with rasterio.open(folder / f"{name}.tif", "w", **size, **where, **CREATION, **LAYOUTS[name]) as file:
        for top in range(0, height, 512):
            file.write(source[:, top : top + 512], window=((top, min(top + 512, height)), (0, width)))


def warp_command(folder: Path, name: str) -> str:
    with rasterio.open(folder / "direct.tif") as grid:
        bounds = " ".join(map(str, grid.bounds))
    creation = " ".join(f"-co {key}={value}" for key, value in (CREATION | LAYOUTS[name]).items() if key != "nodata")
    how = f"-overwrite -r bilinear -wo UNIFIED_SRC_NODATA=YES -t_srs EPSG:3035 -tr 1 1 -te {bounds} {creation}"
    # With a nodata value, GDAL would turn every probability of 0 into 1.
    return f"gdalwarp {how} -dstnodata none {name}.tif copy-{name}.tif"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).parent.parent / "target/release/seamline")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    folder, program = options.folder, options.program.absolute()
    for name in LAYOUTS:
        lay_out(folder, name)
    for _ in range(options.repeats):
        direct = seconds(folder, f"{program} label probabilities.tif --guide image.tif {LABEL} {GRID} -o direct.tif")
        warping = seconds(folder, *(warp_command(folder, name) for name in LAYOUTS))
        copy = seconds(folder, f"{program} label copy-probabilities.tif --guide copy-image.tif {LABEL} -o copy.tif")
        print(f"direct {direct:.2f} s, gdalwarp {warping:.2f} s, the copy {copy:.2f} s: {direct / copy:.2f} times")
    with rasterio.open(folder / "direct.tif") as ours, rasterio.open(folder / "copy.tif") as theirs:
        labels = np.array([ours.read(1), theirs.read(1)])
    print(f"{(labels[0] == labels[1])[(labels != 255).any(0)].mean():.3%} of the labels agree")


if __name__ == "__main__":
    main()
