"""Names that only a disk can take."""

from __future__ import annotations

import os
from pathlib import Path

from ._errors import BadInput


def on_a_disk(name: str | os.PathLike[str]) -> Path:
    """`Path` would make a URL a local folder called `s3:`."""
    if "://" in os.fspath(name) or os.fspath(name).startswith("/vsi"):
        raise BadInput(f"{name} is a URL; name a path on a disk, and copy that to the store")
    return Path(name)
