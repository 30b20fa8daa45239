"""The bucket that tools/store.py serves. The layout `watershed` needs only Python."""

import functools
import hashlib
import json
import mmap
from dataclasses import dataclass, field
from pathlib import Path

import watershed
from archives.objects import Content, Family, Objects

BUCKET, ARRAYS = "survey", ("probabilities", "image")
LAYOUTS = {
    "watershed": "the files that watershed.py writes",
    "predict": "a Zarr group as `predict` stores it for an area of interest: an object for each chunk with data",
    "shards": "Zarr 3, in shards of 8192 pixels",
    "cogs": "abutting COGs of 6144 pixels, with zstd",
    "lzw16": "tiles of 10240 pixels that overlap by 512 more, with 16 bits from 1 to 10,000 and LZW",
    "zarr16": "the values of lzw16 in a plain Zarr, to check its answers against",
    "stack": "one COG of the whole frame for each class, with Deflate, stacked by a VRT",
    "offgrid": "COGs of 6144 pixels and a margin of 200, with Deflate, whose blocks are off the grid of the tiles",
    "strips": "one file in GDAL's default strips, which are not compressed",
}


@dataclass
class Source:
    """What a layout is made from."""

    sheets: Path
    classes: int
    height: int
    width: int
    pieces: list[bytes]
    """The piece of each chunk, as watershed.layout gives it."""
    file_blocks: int | None
    """The blocks along a side of a shard or of a mosaic's file, if not the layout's own number."""

    def bands(self, name: str) -> int:
        return 3 if name == "image" else self.classes

    @functools.cached_property
    def used(self) -> list[int]:
        return sorted(set().union(*self.pieces) - {watershed.ABSENT})

    @functools.cached_property
    def has_data(self) -> list[bytes]:
        return [row.translate(bytes(piece != watershed.ABSENT for piece in range(256))) for row in self.pieces]

    def chunks(self, name: str) -> dict[int, memoryview]:
        """Each piece's planes, compressed with zstd."""
        chunks = {}
        for piece in self.used:
            with open(watershed.piece_path(self.sheets, name, piece), "rb") as file:
                chunks[piece] = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        return chunks

    def family(self, keys: str, chunks: dict[int, Content]) -> Family:
        return Family(keys, self.has_data, lambda row, column: chunks[self.pieces[row][column]])

    def total(self, chunks: dict[int, Content]) -> int:
        """The bytes of all chunks with data."""
        return sum(len(chunk) * self.uses[piece] for piece, chunk in chunks.items())

    @functools.cached_property
    def uses(self) -> dict[int, int]:
        everything = b"".join(self.pieces)
        return {piece: everything.count(piece) for piece in self.used}


@dataclass
class Stored:
    """The scores or the guide in some layout."""

    argument: str
    """What a job is given, within the bucket."""
    stored_bytes: int
    singles: dict[str, Content] = field(default_factory=dict)
    families: list[Family] = field(default_factory=list)


def as_written(source: Source, name: str) -> Stored:
    chunks = source.chunks(name)
    return Stored(f"{name}.zarr", source.total(chunks), {}, [source.family(name + ".zarr/0.{}.{}", chunks)])


class Survey(Objects):
    def __init__(
        self,
        sheets: Path,
        height: int,
        width: int,
        layout: str = "watershed",
        file_blocks: int | None = None,
        sparse: list[int] | None = None,
    ) -> None:
        pool, root = json.loads((sheets / "pool.json").read_text()), f"s3://{BUCKET}"
        pieces = (
            watershed.sparse_layout(height, width, *sparse) if sparse else watershed.layout(pool["seed"], height, width)
        )
        source = Source(sheets, pool["classes"], height, width, pieces, file_blocks)
        singles = watershed.documents(sheets, root, pool["classes"], pool["seed"], pieces, height, width)
        self.about, arrange = json.loads(singles["about.json"]), as_written
        if layout != "watershed":
            from archives import geotiffs, zarrs

            singles, arrange = {"legend.json": singles["legend.json"]}, (zarrs.LAYOUTS | geotiffs.LAYOUTS)[layout]
        arrays = {name: arrange(source, name) for name in ARRAYS}
        self.stored_bytes = sum(stored.stored_bytes for stored in arrays.values())
        renamed = {f"{root}/{name}.zarr": f"{root}/{stored.argument}" for name, stored in arrays.items()}
        self.about["arguments"] = [renamed.get(word, word) for word in self.about["arguments"]]
        self.about["stored_bytes"] = self.stored_bytes
        singles["about.json"] = json.dumps(self.about, indent=1).encode() + b"\n"

        fingerprint = hashlib.sha256(f"{layout} {file_blocks}".encode() + singles["about.json"])
        for name, stored in arrays.items():
            singles |= stored.singles
            for chunk in source.chunks(name).values():
                fingerprint.update(chunk)
        families = [family for stored in arrays.values() for family in stored.families]
        super().__init__(singles, families, fingerprint.digest())
