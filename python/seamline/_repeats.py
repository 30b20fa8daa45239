"""Makes a call with arrays the same job each time, which `key=` and `state=` need.

The engine knows an array by its name, and a file by its path, its size, its time and a sample of its bytes. So here the
name and the time follow from the whole content, and the path from the key or the state folder.
"""
from __future__ import annotations

import contextlib
import fcntl
import hashlib
import os
import shutil
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from ._chunks import Array

PART_BYTES = 1 << 20
STATE = "state "


def identity_of(options: Mapping[str, Any]) -> str | None:
    """What a repeated call has in common with the first, if it may be one."""
    if options.get("key") is not None:
        return f"key {options['key']}"
    state = options.get("state")
    return f"{STATE}{os.path.realpath(state)}" if isinstance(state, (str, os.PathLike)) else None


@contextlib.contextmanager
def folder_for(identity: str | None) -> Iterator[Path]:
    """An empty temporary folder. It has the same path for the same identity, unless that cannot be had."""
    with contextlib.ExitStack() as stack:
        folder = None
        if identity is not None:
            # If another call has it, a cluster still knows the job by its content, and a state folder is refused as in use.
            try:
                folder = place_for(identity, stack)
                folder = folder if take(folder, stack) else None
            except OSError:
                folder = None
        folder = folder or Path(tempfile.mkdtemp(prefix="seamline-"))
        stack.callback(shutil.rmtree, folder, ignore_errors=True)
        yield folder


def place_for(identity: str, stack: contextlib.ExitStack) -> Path:
    """A state folder knows its input by the path, which must not depend on TMPDIR. A cluster knows an upload by its content."""
    name = f"seamline-{hashlib.sha256(ascii((os.getuid(), identity)).encode()).hexdigest()[:24]}"
    if not identity.startswith(STATE):
        return Path(tempfile.gettempdir(), name)
    state = Path(identity.removeprefix(STATE))
    with contextlib.suppress(FileExistsError):
        state.mkdir(0o700, parents=True)
        stack.callback(remove_if_empty, state)
    return state / f".{name}"


def remove_if_empty(folder: Path) -> None:
    with contextlib.suppress(OSError):
        folder.rmdir()


def take(folder: Path, stack: contextlib.ExitStack) -> bool:
    """Locks the folder until the stack is closed, and removes what a killed call has left. False if it is in use."""
    with contextlib.ExitStack() as held:
        try:
            with contextlib.suppress(FileExistsError):
                folder.mkdir(0o700)
            handle = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            held.callback(os.close, handle)
            found = os.fstat(handle)
            if found.st_uid != os.getuid() or found.st_mode & 0o077:
                raise PermissionError(folder)
            fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # Its last user may have removed it meanwhile.
            if not os.path.samestat(found, folder.lstat()):
                return False
        except (BlockingIOError, FileNotFoundError):
            return False
        for entry in folder.iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)
            else:
                entry.unlink()
        stack.push(held.pop_all())
        return True


def date_by_content(folder: Path) -> None:
    """Gives each file a time, before 2005, that is a digest of its bytes."""
    for path in folder.rglob("*"):
        if path.is_file():
            digest = hashlib.sha256()
            with path.open("rb") as file:
                while part := file.read(PART_BYTES):
                    digest.update(part)
            nanoseconds = int(digest.hexdigest(), 16) % (2**30 * 10**9)
            os.utime(path, ns=(time.time_ns(), nanoseconds))


def digest_of(array: Array, *description: Any) -> int:
    """128 bits that cover every value of a (bands, y, x) array, whatever its strides."""
    digest = hashlib.sha256(ascii((array.shape, array.dtype.str, description)).encode())
    rows = max(1, PART_BYTES // max(1, array.shape[2] * array.itemsize))
    for band in array:
        for top in range(0, len(band), rows):
            digest.update(band[top : top + rows].tobytes())
    return int(digest.hexdigest()[:32], 16)
