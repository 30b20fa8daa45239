"""The layouts that are GeoTIFFs. As GDAL does by default, they store blocks without data too."""

import functools
import zlib
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import rasterio
import zstandard

from archives import offgrid, pieces, tiff
from archives.objects import Content, Family, Spliced
from archives.pieces import EPSG, NORTH, WEST
from archives.survey import Source, Stored
from archives.tiff import Blocks, Codec, Image
from watershed import ABSENT, CHUNK

GDAL_STRIP_BYTES, STRIPS_IN_A_RUN = 8192, 4096
MOST_RAW_BANDS = 16  # With more, the rows for strips are held compressed: those of 180 classes would take 6 GB.
BlocksOf = Callable[[range, range], Blocks]


def whole(source: Source, name: str, codec: Codec) -> Image:
    return Image(range(source.height), range(source.width), source.bands(name), codec)


def vrt(frame: Image, sources: Callable[[int], Content]) -> Content:
    """An index as gdalbuildvrt writes it. `sources` gives those of a band."""
    head = (
        f'<VRTDataset rasterXSize="{len(frame.columns)}" rasterYSize="{len(frame.rows)}">\n<SRS>EPSG:{EPSG}</SRS>\n'
        f"<GeoTransform>{WEST}, 1, 0, {NORTH}, 0, -1</GeoTransform>\n"
    )
    parts = [head.encode()]
    for band in range(1, frame.bands + 1):
        opening = f'<VRTRasterBand dataType="{data_type(frame)}" band="{band}">\n<NoDataValue>0</NoDataValue>\n'
        parts += [opening.encode(), sources(band), b"</VRTRasterBand>\n"]
    return Spliced.of(*parts, b"</VRTDataset>\n")


def data_type(image: Image) -> str:
    return "Byte" if image.bits == 8 else "UInt16"


def vrt_source(key: str, image: Image, band: int) -> bytes:
    height, width = len(image.rows), len(image.columns)
    size = f'xSize="{width}" ySize="{height}"'
    return (
        f'<ComplexSource><SourceFilename relativeToVRT="1">{key}</SourceFilename><SourceBand>{band}</SourceBand>'
        f'<SourceProperties RasterXSize="{width}" RasterYSize="{height}" DataType="{data_type(image)}" '
        f'BlockXSize="{CHUNK}" BlockYSize="{CHUNK}"/><SrcRect xOff="0" yOff="0" {size}/>'
        f'<DstRect xOff="{image.columns.start}" yOff="{image.rows.start}" {size}/><NODATA>0</NODATA></ComplexSource>\n'
    ).encode()


def mosaic(source: Source, name: str, frame: Image, side: int, margins: tuple[int, int], blocks: BlocksOf) -> Stored:
    """A file for each square of `side` blocks with data, with so many more pixels before and after, and a VRT of them."""
    side, keys = source.file_blocks or side, name + "/{}-{}.tif"
    present = (pieces.groups(pieces.grid(source), side) != ABSENT).any((2, 3))
    present[0, 0] = present[-1, -1] = True  # So that a pattern spans the whole frame.

    def image(row: int, column: int) -> Image:
        def extent(index: int) -> slice:
            return slice(max(0, index * side * CHUNK - margins[0]), (index + 1) * side * CHUNK + margins[1])

        return replace(frame, rows=frame.rows[extent(row)], columns=frame.columns[extent(column)])

    @functools.lru_cache(4096)
    def file(row: int, column: int) -> Content:
        part = image(row, column)
        return tiff.geotiff(part, blocks(part.rows, part.columns))

    cells = np.argwhere(present).tolist()
    sizes = {(row, column): len(file(row, column)) for row, column in cells}
    first_band = b"".join(vrt_source(keys.format(*cell), image(*cell), 1) for cell in cells)

    def listed(row: int, column: int) -> Content:
        """A listing asks only for the size."""
        return Spliced([sizes[row, column]], lambda _: file(row, column))

    @functools.lru_cache(2)
    def sources(band: int) -> bytes:
        return first_band.replace(b"<SourceBand>1<", b"<SourceBand>%d<" % band)

    index = vrt(
        frame, lambda band: Spliced([len(first_band) + len(cells) * (len(str(band)) - 1)], lambda _: sources(band))
    )
    files = Family(keys, [row.tobytes() for row in present], listed)
    return Stored(f"{name}/*.tif", sum(sizes.values()), {f"{name}.vrt": index}, [files])


def aligned(source: Source, name: str, compress: Callable[[np.ndarray], bytes]) -> BlocksOf:
    """The blocks of files that begin where a piece does."""
    blocks = pieces.encode(source, name, lambda planes: tiff.framed(compress(planes)))
    grid, table = pieces.grid(source), pieces.lengths(blocks)

    def blocks_of(rows: range, columns: range) -> Blocks:
        numbers = grid[tuple(slice(span.start // CHUNK, -(-span.stop // CHUNK)) for span in (rows, columns))]
        lengths = table[numbers]
        return tiff.tiles(
            numbers.shape[1],
            lengths.sum(1).tolist(),
            lengths.__getitem__,
            lambda row, column: blocks[numbers[row, column]],
        )

    return blocks_of


def cogs(source: Source, name: str) -> Stored:
    blocks = aligned(source, name, lambda planes: zstandard.compress(pieces.interleaved(planes).tobytes()))
    return mosaic(source, name, whole(source, name, Codec.ZSTD), 12, (0, 0), blocks)


def lzw(planes: np.ndarray) -> bytes:
    """GDAL's own encoding. The interleaved values are written as one band, in one strip."""
    values = pieces.interleaved(planes).reshape(CHUNK, -1)
    form = {"width": values.shape[1], "height": CHUNK, "count": 1, "dtype": values.dtype, "blockysize": CHUNK}
    place = rasterio.Affine(1, 0, WEST, 0, -1, NORTH)
    with rasterio.MemoryFile() as memory:
        with memory.open(driver="GTiff", compress="lzw", transform=place, **form) as file:
            file.write(values, 1)
        with memory.open() as file:
            start, length = (int(file.get_tag_item(f"BLOCK_{item}_0_0", "TIFF", 1)) for item in ("OFFSET", "SIZE"))
        return bytes(memory.getbuffer()[start : start + length])


def lzw16(source: Source, name: str) -> Stored:
    frame = replace(whole(source, name, Codec.LZW), bits=8 if name == "image" else 16)
    blocks = aligned(source, name, lambda planes: lzw(pieces.widened(planes) if frame.bits == 16 else planes))
    return mosaic(source, name, frame, 20, (0, CHUNK), blocks)


def off_the_grid(source: Source, name: str) -> Stored:
    blocks = offgrid.Straddling(source, name).blocks
    return mosaic(source, name, whole(source, name, Codec.DEFLATE), 12, (offgrid.MARGIN, offgrid.MARGIN), blocks)


def stack(source: Source, name: str) -> Stored:
    frame, grid = whole(source, name, Codec.DEFLATE), pieces.grid(source)
    uses = np.array([np.bincount(row, minlength=256) for row in grid])

    def file(image: Image, blocks: dict[int, bytes]) -> Content:
        table = pieces.lengths(blocks)
        totals = (uses @ table).tolist()
        return tiff.geotiff(
            image,
            tiff.tiles(
                grid.shape[1], totals, lambda row: table[grid[row]], lambda row, column: blocks[grid[row, column]]
            ),
        )

    def deflated(values: np.ndarray) -> bytes:
        return tiff.framed(zlib.compress(values))

    if name == "image":
        guide = file(frame, pieces.encode(source, name, lambda planes: deflated(pieces.interleaved(planes))))
        return Stored("image.tif", len(guide), {"image.tif": guide})
    encoded, plane = pieces.encode(source, name, lambda planes: list(map(deflated, planes))), replace(frame, bands=1)
    keys = [f"{name}/{band + 1:03}.tif" for band in range(frame.bands)]
    files = {
        key: file(plane, {piece: blocks[band] for piece, blocks in encoded.items()}) for band, key in enumerate(keys)
    }
    index = vrt(frame, lambda band: vrt_source(keys[band - 1], plane, 1))
    return Stored(f"{name}.vrt", sum(map(len, files.values())), files | {f"{name}.vrt": index})


def strips(source: Source, name: str) -> Stored:
    bands, height, width = source.bands(name), source.height, source.width
    is_raw, row_bytes = bands <= MOST_RAW_BANDS, width * bands
    pack, unpack = (bytes, bytes) if is_raw else (zstandard.compress, zstandard.ZstdDecompressor().decompress)
    rows = pieces.encode(source, name, lambda planes: [pack(row.tobytes()) for row in pieces.interleaved(planes)])
    widths = [bands * min(CHUNK, width - left) for left in range(0, width, CHUNK)]

    @functools.lru_cache(64)
    def pixel_row(y: int) -> Content:
        numbers, within = source.pieces[y // CHUNK], y % CHUNK
        return Spliced(widths, lambda column: unpack(rows[numbers[column]][within])[: widths[column]])

    strip_rows = min(height, max(1, GDAL_STRIP_BYTES // row_bytes))
    lengths = row_bytes * np.minimum(strip_rows, height - np.arange(0, height, strip_rows))
    runs = np.split(lengths, range(STRIPS_IN_A_RUN, len(lengths), STRIPS_IN_A_RUN))
    data = Spliced([row_bytes] * height, pixel_row)
    blocks = Blocks(list(map(len, runs)), [int(run.sum()) for run in runs], runs.__getitem__, data)
    file = tiff.geotiff(replace(whole(source, name, Codec.NONE), strip_rows=strip_rows), blocks)
    return Stored(f"{name}.tif", len(file), {f"{name}.tif": file})


LAYOUTS = {"cogs": cogs, "lzw16": lzw16, "stack": stack, "offgrid": off_the_grid, "strips": strips}
