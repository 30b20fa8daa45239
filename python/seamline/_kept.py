"""What is made of a user's file for the engine to read, kept in a hidden folder beside that file."""

from __future__ import annotations

import contextlib
import hashlib
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ._layers import is_url

# What no command has used for so long is deleted.
KEPT_SECONDS = 30 * 24 * 3600


def name_for(key: Any) -> str:
    return hashlib.sha256(repr(key).encode()).hexdigest()[:20]


def kept(file: str | Path, key: Any, make: Callable[[Path], None]) -> Path:
    """The folder that `make` fills, which is made only once for a key. For a URL or a read-only folder, it is in the cache."""
    beside, is_far = Path(file), is_url(os.fspath(file))
    home = beside.absolute().parent / ".seamline-drawn"
    if is_far or not os.access(home if home.exists() else home.parent, os.W_OK):
        home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "seamline-drawn")
    home.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(OSError):
        shutil.copymode(home.parent, home)
    folder = home / f"{beside.name}-{name_for(key)}"
    if not folder.is_dir():
        with tempfile.TemporaryDirectory(dir=home) as scratch:
            (draft := Path(scratch, "draft")).mkdir(0o700)
            make(draft)
            # Another command may have made the same meanwhile.
            with contextlib.suppress(OSError):
                draft.rename(folder)
    with contextlib.suppress(OSError):
        if not is_far:
            # Whoever may read the file may read this.
            readers = beside.stat().st_mode & (0o044 if folder.stat().st_gid == beside.stat().st_gid else 0o004)
            folder.chmod(0o700 | readers | readers >> 2)
        os.utime(folder)
        for old in [it for it in home.iterdir() if it.stat().st_mtime < time.time() - KEPT_SECONDS]:
            shutil.rmtree(old, ignore_errors=True)
    return folder
