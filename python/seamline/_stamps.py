"""What the chunks of a store of `predict` were made of.

A *stamp* is a digest of a window's input together with its chunk's checksum. It says that the one gave the other, which stays
true whatever becomes of the chunk. So stamps are only ever added, and a lost one only makes an update repeat a window.
"""

from __future__ import annotations

import hashlib
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from . import _native
from ._chunks import Array

FOLDER = "stamps"
IN_A_FILE = 1024
# A stopped update makes the windows again whose stamps it had not saved. So it saves them after so many seconds, or once they
# are so many and such a part of all that it has saved.
UNSAVED_SECONDS, UNSAVED_MIN, UNSAVED_SHARE = 5, 32, 1 / 8
STAMP = np.dtype("<u8")


def digest_of_input(values: Array, is_valid: Array) -> bytes:
    digest = hashlib.sha256(values.data)
    digest.update(np.packbits(is_valid).data)
    return digest.digest()


def stamp_of(input_digest: bytes, chunk_tail: bytes) -> int:
    return int.from_bytes(hashlib.sha256(input_digest + chunk_tail).digest()[: STAMP.itemsize], "little")


class Stamps:
    def __init__(self, store: _native.Folder) -> None:
        self.store = store
        self.unsaved: list[int] = []
        self.saved_count, self.saved_at = 0, time.monotonic()

    def are_due(self, is_update: bool) -> bool:
        """Whether it is time to save those that have been added."""
        count, is_late = len(self.unsaved), time.monotonic() - self.saved_at >= UNSAVED_SECONDS
        are_many = count >= max(UNSAVED_MIN, self.saved_count * UNSAVED_SHARE)
        return count >= IN_A_FILE or (is_update and (is_late or are_many))

    def add(self, stamp: int) -> None:
        self.unsaved.append(stamp)

    def close(self) -> None:
        """Writes those that have been added since the last time."""
        if self.unsaved:
            self.store.put(f"{FOLDER}/{uuid.uuid4().hex}.bin", np.array(self.unsaved, STAMP).tobytes())
        self.saved_count, self.saved_at = self.saved_count + len(self.unsaved), time.monotonic()
        self.unsaved.clear()

    def are_known(self, stamps: Array) -> Array:
        def read(name: str) -> Array:
            content = self.store.get(f"{FOLDER}/{name}") or b""
            return np.frombuffer(content, STAMP, len(content) // STAMP.itemsize)

        with ThreadPoolExecutor(32) as pool:
            return np.isin(stamps, np.concatenate([np.empty(0, STAMP), *pool.map(read, self.store.names(FOLDER))]))
