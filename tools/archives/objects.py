"""Objects that are stored nowhere, and a bucket of any number of them. This needs only Python."""

import hashlib
import re
from array import array
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate, compress
from pathlib import Path
from typing import Protocol


class Content(Protocol):
    """Bytes, or something that has their length and their slices."""

    def __len__(self) -> int: ...

    def __getitem__(self, span: slice, /) -> bytes | memoryview: ...


class Spliced:
    """Parts of known lengths, one after another. A slice makes only the parts that it touches."""

    def __init__(self, lengths: Sequence[int], part: Callable[[int], Content]) -> None:
        self.starts, self.part = [0, *accumulate(lengths)], part

    @classmethod
    def of(cls, *parts: Content) -> "Spliced":
        return cls([len(part) for part in parts], parts.__getitem__)

    def __len__(self) -> int:
        return self.starts[-1]

    def __getitem__(self, span: slice) -> bytes:
        start, stop, _ = span.indices(len(self))
        starts, found = self.starts, []
        index = bisect_right(starts, start) - 1
        while starts[index] < stop:
            found.append(self.part(index)[max(0, start - starts[index]) : stop - starts[index]])
            index += 1
        return b"".join(found)


class Excerpt:
    """A range of an object, which may be too large to hold."""

    def __init__(self, whole: Content, start: int, stop: int) -> None:
        self.whole, self.start, self.length = whole, start, stop - start

    def __len__(self) -> int:
        return self.length

    def __getitem__(self, span: slice) -> bytes | memoryview:
        start, stop, _ = span.indices(self.length)
        return self.whole[self.start + start : self.start + stop]


def slices(content: Content, length: int) -> Iterator[bytes | memoryview]:
    return (content[start : start + length] for start in range(0, len(content), length))


class Family:
    """An object for each true cell of a grid. `name` is such as "image/{}-{}.tif", for the row and the column.

    As a sequence it is their keys in S3's order, provided that what follows each number sorts before the digits."""

    def __init__(self, name: str, present: Sequence[bytes], content: Callable[[int, int], Content]) -> None:
        self.name, self.present, self.content = name, present, content
        self.prefix = name.partition("{}")[0]
        self.pattern = re.compile("(0|[1-9][0-9]{0,8})".join(map(re.escape, name.split("{}"))))
        self.rows, columns = sorted(range(len(present)), key=str), sorted(range(len(present[0])), key=str)
        self.columns = [array("I", compress(columns, map(present[row].__getitem__, columns))) for row in self.rows]
        self.starts = [0, *accumulate(map(len, self.columns))]

    def __len__(self) -> int:
        return self.starts[-1]

    def __getitem__(self, index: int) -> str:
        place = bisect_right(self.starts, index) - 1
        return self.name.format(self.rows[place], self.columns[place][index - self.starts[place]])

    def find(self, key: str) -> Content | None:
        if not (match := self.pattern.fullmatch(key)):
            return None
        row, column = map(int, match.groups())
        exists = row < len(self.present) and column < len(self.present[0]) and self.present[row][column]
        return self.content(row, column) if exists else None


class Objects:
    """A bucket. As a sequence it is the keys in S3's order, which are spelt out only when they are asked for."""

    def __init__(self, singles: dict[str, Content], families: list[Family], fingerprint: bytes) -> None:
        """No other key may begin with a family's prefix. `fingerprint` differs between buckets whose contents do."""
        self.singles, self.families, self.fingerprint = singles, families, fingerprint
        runs = {key: [key] for key in singles} | {family.prefix: family for family in families}
        self.runs = [runs[first] for first in sorted(runs)]
        self.starts = [0, *accumulate(map(len, self.runs))]

    def __len__(self) -> int:
        return self.starts[-1]

    def __getitem__(self, index: int) -> str:
        if index >= len(self):
            raise IndexError(index)
        run = bisect_right(self.starts, index) - 1
        return self.runs[run][index - self.starts[run]]

    def find(self, key: str) -> tuple[Content, str] | None:
        """An object's content and ETag, or None."""
        content = self.singles.get(key)
        for family in self.families:
            if key.startswith(family.prefix):
                content = family.find(key)
        if content is None:
            return None
        return content, f'"{hashlib.blake2s(self.fingerprint + key.encode(), digest_size=16).hexdigest()}"'

    def save(self, folder: Path) -> None:
        """Writes every object as a file."""
        for key in self:
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            with open(folder / key, "wb") as file:
                file.writelines(slices(self.find(key)[0], 1 << 24))
