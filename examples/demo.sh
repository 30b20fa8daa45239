#!/usr/bin/env bash
# What `make demo` runs: learn from annotated Landsat scenes, label the whole image, and show the map.
set -euo pipefail

python examples/landsat.py out/raleigh
seamline learn out/raleigh/scored/train --scores probabilities --legend out/raleigh/legend.json -o out/weights.json
seamline label out/raleigh/probabilities.tif --guide out/raleigh/mosaic.vrt --weights out/weights.json -o out/map.tif
python examples/compare.py out/raleigh out/map.tif out/demo.png
