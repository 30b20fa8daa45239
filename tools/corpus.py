"""The corpus: what earlier releases have stored, for tests that it still opens. See tests/corpus/README.md."""

import hashlib
import json
import signal
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

FOLDER = Path(__file__).resolve().parent.parent / "tests/corpus"
RELEASES = sorted(path.name for path in FOLDER.iterdir() if path.is_dir())
# Those whose clusters and `--state` folders have a positional disk format, and whose maps have neither log nor proof.
CONVERTED = ["0.2.0", "0.3.0"]
TAGGED = [release for release in RELEASES if release not in CONVERTED]
BUCKET = "corpus"
# The last thing that a conversion makes in a folder.
MARKER = "format-8"

# The settings of every `predict` store.
WINDOW, HALO = 32, 8


def having(part: str) -> list[str]:
    """The releases that have stored a part which not all have."""
    if part in ("rows", "series", "trees", "shards", "census"):
        return [release for release in RELEASES if tuple(map(int, version(release).split("."))) >= (0, 6)]
    if part in ("companions", "interrupted", "manifests"):
        return [release for release in RELEASES if release not in [*CONVERTED, "0.4.0", "0.4.0-early", "0.5.0-early"]]
    lacking = {"own_etcd": ["0.4.0"], "versions": [*CONVERTED, "0.4.0"]}.get(part, [*CONVERTED, "0.4.0-early"])
    return [release for release in RELEASES if release not in lacking]


def version(release: str) -> str:
    """What a release calls itself. Its folder's name may add a word, to tell two builds apart."""
    return release.partition("-")[0]


def unpack(release: str, part: str, folder: Path) -> Any:
    """Unpacks a part as `folder/part`, and gives what that release said and computed when it made it."""
    folder.mkdir(parents=True, exist_ok=True)
    archive = FOLDER / release / f"{part}.tar.xz"
    subprocess.run(["tar", "--extract", "--xattrs", "--no-same-owner", "--file", archive, "-C", folder], check=True)
    return json.loads((folder / f"{part}.json").read_text())


def digest(array: NDArray[Any]) -> str:
    """Covers an array's shape, type and values."""
    return hashlib.sha256(f"{array.shape} {array.dtype}".encode() + array.tobytes()).hexdigest()[:32]


def digest_of_file(path: Path) -> str:
    """That of the values in a `.npy` file or a raster, or of a weights file's bytes."""
    if path.suffix == ".npy":
        return digest(np.load(path))
    if path.suffix == ".json":
        return digest(np.fromfile(path, np.uint8))
    import rasterio

    with rasterio.open(path) as raster:
        return digest(raster.read())


def network(window: NDArray[np.float32]) -> NDArray[np.float32]:
    """The function that made the `predict` stores. Their `network.onnx` computes the same."""
    return window / np.float32(64)


def includes(new: Any, old: Any) -> bool:
    """Whether some JSON says all that older JSON did. It may have more keys."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(includes(new.get(key), value) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(new) == len(old) and all(map(includes, new, old))
    return bool(new == old)


def kill_at(call: str, count: int, command: list[str]) -> bool:
    """Kills a program as one of its threads makes a system call for the `count`th time. Says whether one did."""
    calls = f"/^{call}(at2?)?$"
    strace = ["strace", "-f", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:signal=KILL:when={count}"]
    return subprocess.run([*strace, *command], timeout=300, check=False).returncode == -signal.SIGKILL
