#!/usr/bin/env bash
# Builds a wheel for any Linux with glibc 2.28 or later and any Python from 3.10, and tries it where there is no Rust.
#
#   bash tools/wheel.sh [FOLDER]     the wheel goes into FOLDER, by default out/dist
#
# Zig compiles the C libraries and links against that old glibc, so neither a container nor an old system is needed.
set -euo pipefail
dist=$(realpath -m "${1:-$(dirname "$0")/../out/dist}")
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
notices=python/seamline/THIRD-PARTY-LICENCES.txt
trap 'rm -rf "$scratch" "$notices"' EXIT

python3 -m venv "$scratch/tools"
"$scratch/tools/bin/pip" install --quiet --disable-pip-version-check 'maturin[zig]>=1.9,<2'
python3 tools/licences.py > $notices
PATH=$scratch/tools/bin:$PATH maturin build --release --zig --compatibility manylinux_2_28 --out "$scratch/built"

# The trial sees nothing but the new environment: no Rust, no compiler, and not this clone.
python3 -m venv "$scratch/clean"
"$scratch/clean/bin/pip" install --quiet --disable-pip-version-check --only-binary :all: "$scratch"/built/*.whl
cd "$scratch"
alone() { env -i PATH="$scratch/clean/bin" "$@"; }
alone seamline --version
alone seamline label mosaic:512x512,seed=1 -o labels.npy
alone python -c '
import numpy, seamline
result = seamline.label("mosaic:512x512,seed=1")
assert result.converged and (result.labels == numpy.load("labels.npy")).all()
result.save("labels.tif")
print(result)'
cd - > /dev/null

mkdir -p "$dist"
cp --verbose "$scratch"/built/*.whl "$dist"
