"""No input takes a process past --memory, however small and hostile it is: it is refused, or it is solved within that.

The kernel is the witness, and not the program: each run has a limit on its address space, and its peak resident memory
comes from wait4.
"""
import io
import json
import os
import resource
import struct
import subprocess
import sys
import zipfile
import zlib

import numpy as np
import pytest

import jobs

MEMORY = 128 << 20
BOMB = 400 << 20
# The allocator maps a gigabyte at a time, and touches little of it.
ADDRESS_SPACE = 8 << 30
# This only ends a run that would never end.
CPU_SECONDS = 60
LOGITS = ["--scores", "logits"]
# Linux counts what a process had before exec, so the program is started by a small process and not by pytest.
MEASURE = """
import os, sys
_, status, usage = os.wait4(os.posix_spawn(sys.argv[1], sys.argv[1:], os.environ), 0)
print(os.waitstatus_to_exitcode(status), usage.ru_maxrss * 1024)
"""

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="other systems report peak memory in other ways")


def limit():
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE, ADDRESS_SPACE))
    resource.setrlimit(resource.RLIMIT_CPU, (CPU_SECONDS, CPU_SECONDS))


def run(folder, command, *arguments):
    """The exit code, the peak resident bytes and the message."""
    words = jobs.command(command, *arguments, "-o", "out.npy", "--memory", MEMORY, "--threads", 1, "--max-rounds", 2)
    process = subprocess.run([sys.executable, "-c", MEASURE, *words], cwd=folder, capture_output=True, text=True, preexec_fn=limit)
    code, peak = map(int, process.stdout.splitlines()[-1].split())
    return code, peak, process.stderr


def sparse(path, size, start=b""):
    path.write_bytes(start)
    os.truncate(path, size)


def deflated(wbits=15):
    packer = zlib.compressobj(1, wbits=wbits)
    return b"".join(packer.compress(bytes(1 << 20)) for _ in range(BOMB >> 20)) + packer.flush()


def zstd_of_zeros():
    """A frame of run-length blocks, which states its size."""
    blocks = BOMB >> 17
    block = lambda is_last: (1 << 20 | 2 | is_last).to_bytes(3, "little") + b"\0"
    return b"\x28\xb5\x2f\xfd\x80\x38" + struct.pack("<I", BOMB) + block(0) * (blocks - 1) + block(1)


def zarr(folder, chunk=bytes(512), name="a.zarr", **metadata):
    array = folder / name
    array.mkdir(parents=True)
    usual = {"zarr_format": 2, "shape": [2, 16, 16], "chunks": [2, 16, 16], "dtype": "|u1", "order": "C"}
    (array / ".zarray").write_text(json.dumps(usual | {"compressor": None, "filters": None, "fill_value": None} | metadata))
    (array / "0.0.0").write_bytes(chunk)
    return ["label", "a.zarr", *LOGITS]


def tiff(path, data=bytes(512), extra=(), size=16, bands=2, compression=1, data_bytes=None):
    """One strip of bytes. Each extra tag is a code, a type, a count and an offset, where the data begins at 8."""
    tags = [(256, 4, 1, size), (257, 4, 1, size), (258, 3, 1, 8), (259, 3, 1, compression), (262, 3, 1, 1), (273, 4, 1, 8)]
    tags += [(277, 3, 1, bands), (278, 4, 1, size), (279, 4, 1, data_bytes or len(data)), *extra]
    directory = struct.pack("<H", len(tags)) + b"".join(struct.pack("<HHII", *tag) for tag in sorted(tags)) + bytes(4)
    path.write_bytes(b"II*\0" + struct.pack("<I", 8 + len(data)) + data + directory)
    return ["label", path.name, *LOGITS]


def vrt(path, source, count, size=256):
    def window(i):
        return f'<SrcRect xOff="0" yOff="0" xSize="{size - i}" ySize="{size}"/><DstRect xOff="0" yOff="0" xSize="{size - i}" ySize="{size}"/>'

    name = f'<SourceFilename relativeToVRT="1">{source}</SourceFilename>'
    sources = lambda band: "".join(f"<SimpleSource>{name}<SourceBand>{band}</SourceBand>{window(i)}</SimpleSource>" for i in range(count))
    bands = "".join(f'<VRTRasterBand dataType="Byte">{sources(band)}</VRTRasterBand>' for band in (1, 2))
    path.write_text(f'<VRTDataset rasterXSize="{size}" rasterYSize="{size}">{bands}</VRTDataset>')
    return ["label", path.name, *LOGITS]


def png(path, size, *chunks):
    chunks = [(b"IHDR", struct.pack(">IIBBBBB", size, size, 8, 0, 0, 0, 0)), *chunks, (b"IEND", b"")]
    whole = lambda kind, body: struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))
    path.write_bytes(b"\x89PNG\r\n\x1a\n" + b"".join(whole(*chunk) for chunk in chunks))


def graph(folder, *chunks):
    (folder / "graph").mkdir()
    (folder / "graph/graph.json").write_text(json.dumps({"version": 1, "chunks": len(chunks)}))
    for i, arrays in enumerate(chunks):
        np.savez(folder / f"graph/chunk-{i}.npz", **arrays)


def nested_vrts(folder):
    tiff(folder / "a.tif")
    for level, source in enumerate(["a.tif", "0.vrt", "1.vrt"]):
        command = vrt(folder / f"{level}.vrt", source, 100)
    return command


def vrt_sources_that_each_cover_a_huge_mosaic(folder):
    tiff(folder / "a.tif")
    return vrt(folder / "a.vrt", "a.tif", 2000, size=2_000_000_000)


def vrt_of_empty_elements(folder):
    (folder / "a.vrt").write_text("<VRTDataset>" + "<a/>" * 4_000_000 + "</VRTDataset>")
    return ["label", "a.vrt", *LOGITS]


def sidecar_of_countless_namespaces(folder):
    namespaces = " ".join(f'xmlns:n{i}="{i}"' for i in range(300))
    (folder / "a.tif.aux.xml").write_text(f"<PAMDataset {namespaces}>" + '<a xmlns="a"/>' * 300_000 + "</PAMDataset>")
    return tiff(folder / "a.tif")


def zlib_bomb(folder):
    return zarr(folder, deflated(), compressor={"id": "zlib", "level": 1}, shape=[2, 1024, 1024], chunks=[2, 1024, 1024])


def gzip_bomb(folder):
    return zarr(folder, deflated(31), compressor={"id": "gzip", "level": 1}, shape=[2, 1024, 1024], chunks=[2, 1024, 1024])


def zstd_bomb(folder):
    return zarr(folder, zstd_of_zeros(), compressor={"id": "zstd", "level": 1}, shape=[2, 128, 128], chunks=[2, 128, 128])


def overlong_chunk(folder):
    command = zarr(folder)
    sparse(folder / "a.zarr/0.0.0", BOMB)
    return command


def huge_attributes(folder):
    command = zarr(folder)
    (folder / "a.zarr/.zattrs").write_text('{"a": [' + "[0]," * 1_000_000 + "0]}")
    return command


def coordinate_of_huge_strings(folder):
    command = zarr(folder, name="a.zarr/scores")
    (folder / "a.zarr/.zgroup").write_text('{"zarr_format": 2}')
    (folder / "a.zarr/scores/.zattrs").write_text('{"_ARRAY_DIMENSIONS": ["band", "y", "x"]}')
    zarr(folder, name="a.zarr/band", shape=[2], chunks=[2], dtype="<U50000000")
    return command


def tiff_tags_that_share_their_bytes(folder):
    return tiff(folder / "a.tif", bytes(1 << 20), [(50_000 + i, 1, 1 << 20, 8) for i in range(400)])


def overlong_tiff_strip(folder):
    command = tiff(folder / "a.tif", zlib.compress(bytes(512)), compression=8, data_bytes=BOMB)
    os.truncate(folder / "a.tif", BOMB + 8)
    return command


def guide_that_is_one_huge_block(folder):
    png(folder / "guide.png", 16384, (b"IDAT", deflated()))
    return [*zarr(folder, shape=[2, 16384, 16384]), "--guide", "guide.png"]


def guide_of_thousands_of_bands(folder):
    zarr(folder, name="guide.zarr", shape=[4096, 256, 256], chunks=[4096, 16, 16], fill_value=0)
    (folder / "guide.zarr/0.0.0").unlink()
    return [*zarr(folder, shape=[2, 256, 256]), "--guide", "guide.zarr"]


def legend_of_millions_of_classes(folder):
    (folder / "legend.json").write_text('{"classes": [' + '{"name":"a"},' * 3_000_000 + '{"name":"a"}]}')
    return [*zarr(folder), "--legend", "legend.json"]


def weights_of_millions_of_rows(folder):
    (folder / "weights.json").write_text('{"strengths": [' + "[0]," * 6_000_000 + "[0]]}")
    return ["label", zarr(folder)[1], "--weights", "weights.json"]


def uai_factor_over_variables_with_one_label(folder):
    count = 50_000
    (folder / "a.uai").write_text(f"MARKOV {count} {'1 ' * count} 1 {count} {' '.join(map(str, range(count)))} 1 1.0")
    return ["marginals", "a.uai"]


def region_that_every_tile_copies(folder):
    count = 50_000
    graph(folder, {"scores": np.zeros((count, 2), np.int8), "all_scopes": [np.arange(count)], "all_cost": 1, "all_cap": 9})
    return ["label", "graph", "--tile", 128]


def region_over_variables_with_one_label(folder):
    count = 12_000
    graph(folder, {"scores": np.zeros((count, 1), np.int8), "all_scopes": [np.arange(count)], "all_cost": 1, "all_cap": 9})
    return ["marginals", "graph"]


def features_that_only_one_chunk_has(folder):
    wide = {"variables": [0], "scores": [[0, 0]], "features": np.zeros((1, 20_000), np.int8)}
    graph(folder, wide, {"variables": np.arange(1, 10_001), "labels": 2})
    return ["label", "graph"]


def one_table_in_hundreds_of_sizes(folder):
    pairs = [(0, other) for other in range(1, 400)]
    graph(folder, {"labels": np.arange(600, 200, -1), "a_scopes": pairs, "a_tables": np.zeros((1, 600, 600), np.int8)})
    return ["label", "graph"]


def archive_of_countless_arrays(folder):
    graph(folder, {})
    array = io.BytesIO()
    np.save(array, 0)
    with zipfile.ZipFile(folder / "graph/chunk-0.npz", "w") as archive:
        for i in range(1200):
            archive.writestr(f"{i:060000}.npy", array.getvalue())
    return ["label", "graph"]


CASES = [
    nested_vrts,
    vrt_sources_that_each_cover_a_huge_mosaic,
    vrt_of_empty_elements,
    sidecar_of_countless_namespaces,
    zlib_bomb,
    gzip_bomb,
    zstd_bomb,
    overlong_chunk,
    huge_attributes,
    coordinate_of_huge_strings,
    tiff_tags_that_share_their_bytes,
    overlong_tiff_strip,
    guide_that_is_one_huge_block,
    guide_of_thousands_of_bands,
    legend_of_millions_of_classes,
    weights_of_millions_of_rows,
    uai_factor_over_variables_with_one_label,
    region_that_every_tile_copies,
    region_over_variables_with_one_label,
    features_that_only_one_chunk_has,
    one_table_in_hundreds_of_sizes,
    archive_of_countless_arrays,
]
# These are sound models, once what is of no use in them is passed over.
SOLVABLE = [coordinate_of_huge_strings, uai_factor_over_variables_with_one_label, region_over_variables_with_one_label]


@pytest.mark.parametrize("make", CASES)
def test_no_input_takes_the_process_past_its_memory(tmp_path, make):
    code, peak, message = run(tmp_path, *make(tmp_path))
    assert peak <= MEMORY, f"{peak >> 20} MiB, exit {code}: {message[:500]}"
    assert code in (2, 3) or (code == 0 and make in SOLVABLE), f"exit {code}: {message[:500]}"


@pytest.mark.parametrize("make", [zarr, lambda folder: tiff(folder / "a.tif")], ids=["zarr", "tiff"])
def test_the_same_files_are_solved_when_nothing_is_wrong_with_them(tmp_path, make):
    code, peak, message = run(tmp_path, *make(tmp_path))
    assert code == 0 and peak <= MEMORY, message


def test_the_survey_of_a_wide_scene_keeps_to_the_memory(tmp_path):
    """S10. Two Zarr arrays without a chunk, 300 bytes in all."""
    for name, shape in (("features", [2, 48, 3_000_000]), ("annotations", [48, 3_000_000])):
        (array := tmp_path / f"scenes/one/{name}.zarr").mkdir(parents=True)
        plain = {"zarr_format": 2, "dtype": "|u1", "order": "C", "compressor": None, "filters": None, "fill_value": 1}
        (array / ".zarray").write_text(json.dumps(plain | {"shape": shape, "chunks": shape[:-1] + [1024]}))
    code, peak, message = run(tmp_path, "learn", "scenes", "--labels", 2)
    assert peak <= MEMORY, f"{peak >> 20} MiB, exit {code}: {message[:200]}"
