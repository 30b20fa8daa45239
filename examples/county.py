"""Lays out the tutorial's files, as a mapping team would have them:  python examples/county.py FOLDER

The image and the classes are those of landsat.py, which says where they come from.

    image.tif          five bands of Landsat 7 over Raleigh
    network.onnx       a crude classifier of single pixels. It stands in for your network
    county.geojson     a made-up outline of the area to map
    drawn.geojson      polygons with a `class`, traced from a land-cover map of three quarters of the image
    held-out.geojson   those of the fourth quarter
    legend.json        the classes' names and colours
"""

import json
import sys
from pathlib import Path
from typing import Any

import landsat
import numpy as np
import onnx
import rasterio.features
import rasterio.warp
from numpy.typing import NDArray

# In columns and rows.
OUTLINE = [(40, 60), (260, 15), (470, 70), (455, 330), (300, 430), (30, 390), (40, 60)]

NETWORK = """<ir_version: 8, opset_import: ["": 17]>
classifier (float[n, 5, y, x] image) => (float[n, 7, y, x] logits) {
    deviations = Conv(image, whitening, centres)
    squares = Mul(deviations, deviations)
    logits = Conv(squares, halves, priors)
}"""


def network(bands: NDArray[Any], classes: NDArray[Any]) -> onnx.ModelProto:
    """One Gaussian for each class that is annotated in `classes`."""
    examples = [np.float64(bands[:, classes == label]) for label in range(len(landsat.CLASSES))]
    whitening = [np.linalg.inv(np.linalg.cholesky(np.cov(own))) for own in examples]
    pairs = list(zip(whitening, examples, strict=True))
    weights = {
        "whitening": np.concatenate(whitening)[..., None, None],
        "centres": np.concatenate([-matrix @ own.mean(1) for matrix, own in pairs]),
        "halves": -np.eye(len(examples)).repeat(len(bands), 1)[..., None, None] / 2,
        "priors": np.log([own.shape[1] * np.linalg.det(matrix) for matrix, own in pairs]),
    }
    model = onnx.parser.parse_model(NETWORK)
    model.graph.initializer.extend(onnx.numpy_helper.from_array(np.float32(it), name) for name, it in weights.items())
    return model


def write_features(path: Path, shapes: list[tuple[Any, dict[str, str]]], crs: Any) -> None:
    """In longitude and latitude, as GeoJSON is."""
    in_degrees = rasterio.warp.transform_geom(crs, "EPSG:4326", [shape for shape, _ in shapes], precision=7)
    features = [
        {"type": "Feature", "properties": fields, "geometry": shape}
        for shape, (_, fields) in zip(in_degrees, shapes, strict=True)
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


def main(folder: Path) -> None:
    (bands, classes, place), names = landsat.download(), list(landsat.CLASSES)
    landsat.write(folder / "image.tif", bands, landsat.NO_DATA, **place)
    is_held_out = np.zeros(classes.shape, bool)
    for name, window in landsat.scenes().items():
        is_held_out[window.toslices()] = name.startswith("held-out")
    onnx.save(network(bands, np.where(is_held_out, landsat.UNLABELED, classes)), folder / "network.onnx")
    for name, part in {"drawn": ~is_held_out, "held-out": is_held_out}.items():
        traced = rasterio.features.shapes(classes, part & (classes != landsat.UNLABELED), transform=place["transform"])
        shapes = [(shape, {"class": names[int(code)]}) for shape, code in traced]
        write_features(folder / f"{name}.geojson", shapes, place["crs"])
    county = {"type": "Polygon", "coordinates": [[place["transform"] @ corner for corner in OUTLINE]]}
    write_features(folder / "county.geojson", [(county, {"name": "the county"})], place["crs"])
    legend = [{"name": name, "color": colour} for name, colour in landsat.CLASSES.items()]
    (folder / "legend.json").write_text(json.dumps({"classes": legend}, indent=1))
    print(f"wrote {folder}: Landsat 7 over Raleigh, from the OSGeo North Carolina data set (CC BY-SA 3.0)")


if __name__ == "__main__":
    main(Path(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__))
