"""A fuzzer for the way from files to a map: a sparse survey in some layout, solved somewhere, and written in some format.

Its twin is one plain GeoTIFF of the window alone, solved by one process into an array. GDAL reads what was written. For a longer
hunt set SEAMLINE_TEST_BATCHES, and for other cases SEAMLINE_TEST_SEED.
"""

import os
import shutil

import numpy as np
import pytest
import rasterio
import zarr

import jobs
import rasters
import rig
import stores

pytestmark = pytest.mark.filterwarnings("ignore")

CASES, SEED = 4 * int(os.environ.get("SEAMLINE_TEST_BATCHES", 1)), int(os.environ.get("SEAMLINE_TEST_SEED", 0))
MOST_SCORES = 12_000_000


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """A cluster with workers and a store, and that store's bucket."""
    if not shutil.which("minio"):
        pytest.skip("needs an S3 server: run `tools/need.sh s3`")
    folder = tmp_path_factory.mktemp("fleet")
    with stores.real_s3("bucket", folder / "minio") as bucket, pytest.MonkeyPatch.context() as patch:
        for name, value in bucket.env().items():
            patch.setenv(name, value)
        cluster, roots = rig.Cluster(folder / "cluster"), (tmp_path_factory.getbasetemp(), f"{bucket.url}/data")
        sizes = "--nodes=3", "--workers=2", "--threads=1", "--memory=2GiB", f"--store={bucket.url}/cluster"
        try:
            yield cluster.up(*sizes, *(f"--allow-write={root}" for root in roots), roots=roots), bucket
        finally:
            cluster.close()
    shutil.rmtree(folder)


def random_box(rng, shape):
    sides = np.maximum(1, shape * rng.random(2) ** rng.choice([0.5, 2])).astype(int)
    corner = rng.integers(shape - sides + 1)
    return tuple(slice(int(start), int(start + side)) for start, side in zip(corner, sides, strict=True))


def write_part(path, bands, box, **options):
    shift = rasterio.Affine.translation(box[1].start, box[0].start)
    return rasters.write(path, bands, transform=rasters.TRANSFORM @ shift, photometric="minisblack", **options)


def random_flights(rng):
    """Boxes with their scores, of which the later lie on top; the survey that they make; and what it has elsewhere."""
    classes, is_bytes = int(rng.choice([2, 3, 5, 9, 40])), rng.random() < 0.6
    height = int(rng.integers(200, 1.5 * (MOST_SCORES / classes) ** 0.5))
    shape = np.array([height, min(5000, MOST_SCORES // classes // height)])[:: rng.choice([1, -1])]
    blank = np.uint8(0) if is_bytes else np.float32("nan")
    flights, survey = [], np.full((classes, *shape), blank)
    # The two corners give a mosaic the extent of the survey.
    corners = [(slice(0, 9), slice(0, 9)), tuple(slice(int(side) - 9, int(side)) for side in shape)]
    for box in corners + [random_box(rng, shape) for _ in range(rng.integers(1, 6))]:
        _, logits = rasters.speckled(rng, *survey[0][box].shape, classes, noise=0.8)
        bands = np.uint8(np.rint(255 * rasters.softmax(2 * logits))) if is_bytes else logits
        flights.append((box, bands))
        survey[:, box[0], box[1]] = bands
    return flights, survey, blank


def write_layout(rng, folder, flights, survey, blank):
    """Gives the model's name within the folder, and whether it has a georeference."""
    kind = rng.choice(["vrt", "pattern", "list", "zarr 2", "zarr 3", "shards"])
    if kind in ("vrt", "pattern", "list"):
        files = []
        for number, (box, bands) in enumerate(flights):
            blocks = {"tiled": True, "blockxsize": int(rng.choice([16, 256])), "blockysize": int(rng.choice([48, 512]))}
            how = {"interleave": rng.choice(["band", "pixel"]), "compress": rng.choice(["zstd", "none"])}
            how |= blocks if rng.random() < 0.7 else {}
            files.append(write_part(folder / f"{number}.tif", bands, box, **how))
        rasters.build_vrt(folder / "all.vrt", files)
        (folder / "all.txt").write_text("\n".join(file.name for file in files))
        return {"vrt": "all.vrt", "pattern": "*.tif", "list": "all.txt"}[kind], True
    order = [(0, 1, 2), (0, 1, 2), (1, 2, 0), (1, 0, 2)][rng.integers(4)]
    chunks = np.array([rng.choice([len(survey), len(survey) // 2 + 1]), *rng.choice([100, 256, 512, 1100], 2)])
    how = {"chunks": tuple(chunks[[*order]].tolist()), "fill_value": blank, "config": {"write_empty_chunks": False}}
    names = [("band", "y", "x")[axis] for axis in order]
    if kind == "zarr 2":
        keys = {"name": "v2", "separator": str(rng.choice([".", "/"]))}
        how |= {"zarr_format": 2, "attributes": {"_ARRAY_DIMENSIONS": names}, "chunk_key_encoding": keys}
    else:
        shards = tuple((chunks * rng.integers(1, 4, 3))[[*order]].tolist())
        how |= {"dimension_names": names, "shards": shards if kind == "shards" else None}
    zarr.create_array(folder / "all.zarr", data=survey.transpose(order), **how)
    return "all.zarr", False


@pytest.mark.parametrize("case", range(CASES))
def test_a_map_is_that_of_its_plain_twin(fleet, tmp_path, case):
    (cluster, bucket), rng = fleet, np.random.default_rng([SEED, case])
    flights, survey, blank = random_flights(rng)
    (inputs := tmp_path / "data" / tmp_path.name / "in").mkdir(parents=True)
    name, is_placed = write_layout(rng, inputs, flights, survey, blank)
    shape = np.array(survey.shape[1:])
    rows, columns = box = random_box(rng, shape)
    has_data = (survey > 0 if blank == 0 else np.isfinite(survey)).any(0)
    how = [f"--window={rows.start},{columns.start},{rows.stop - rows.start}x{columns.stop - columns.start}"]
    if rng.random() < 0.5 or not has_data[box].any():
        box, how = tuple(slice(0, int(side)) for side in shape), []
    is_inside = np.zeros(shape, bool)
    is_inside[random_box(rng, shape)] = is_inside[random_box(rng, shape)] = True
    if rng.random() < 0.4 and (has_data & is_inside)[box].any():
        mask = rasters.write(tmp_path / "aoi.tif", np.uint8(is_inside), tiled=True, nodata=0, sparse_ok=True)
        how, has_data = [*how, "--aoi", mask], has_data & is_inside
    seen, holes = np.where(has_data, survey, blank)[:, box[0], box[1]], ~has_data[box]

    options = ["--scores", "probabilities" if blank == 0 else "logits", "--trust-input", "--max-rounds=6"]
    options += [f"--tile={rng.choice([100, 256])}"] * (rng.random() < 0.4)
    options += ["--min-area=900"] * (rng.random() < 0.3)
    twin = jobs.label(write_part(tmp_path / "twin.tif", seen, box), *options, "--threads=1")
    assert ((twin.labels == 255) == holes).all()

    homes = str(inputs.parent), f"{bucket.url}/data/{tmp_path.name}"
    source, target = homes[rng.random() < 0.4], homes[rng.random() < 0.4]
    if source == homes[1]:
        for file in filter(os.path.isfile, inputs.rglob("*")):
            bucket.client.put_object(Bucket="bucket", Key=str(file.relative_to(tmp_path)), Body=file.read_bytes())
    out, sure = (f"out/{layer}{rng.choice(['.tif', '.vrt', '.zarr'])}" for layer in ("map", "sure"))
    (inputs.parent / "out").mkdir()
    way = rng.choice(["alone", "alone", "cluster", "upload", "detach"])
    how += ["--threads=2", f"--memory={rng.choice([1, 8])}GiB"] if way == "alone" else [f"--cluster={cluster.folder}"]
    how += [f"--{way}"] * (way in ("upload", "detach")) + ["-o", f"{target}/{out}", "--confidence", f"{target}/{sure}"]
    scratch = {"SEAMLINE_SCRATCH": rng.choice(["1KiB", "8MiB", "1GiB"])}
    done = rasters.run("label", f"{source}/in/{name}", *options, *how, env=scratch)
    if way == "detach":
        done = rasters.run("watch", done["job"], "--cluster", cluster.folder)
    assert all(done[key] == twin.done[key] for key in ("digest", "bound", "score", "round"))

    if target == homes[1]:
        bucket.download(tmp_path, f"data/{tmp_path.name}/out/")
    with rasterio.open(inputs.parent / out) as written:
        assert (written.read(1) == twin.labels).all()
        corner = rasters.TRANSFORM @ (box[1].start, box[0].start)
        assert not is_placed or min(holes.shape) == 1 or np.allclose(written.transform @ (0, 0), corner, 0, 1e-3)
    odds = np.maximum(seen[:, ~holes], 0.25) if blank == 0 else np.exp(seen[:, ~holes].astype(float))
    exact = np.take_along_axis(odds, twin.labels[None, ~holes].astype(int), 0)[0] / odds.sum(0)
    confidence = rasters.read(inputs.parent / sure)
    assert (np.isnan(confidence) == holes).all() and abs(confidence[~holes] - exact).max() <= 0.0002
    shutil.rmtree(tmp_path)
