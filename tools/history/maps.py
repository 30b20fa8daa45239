"""Maps that jobs publish by themselves: how a reader sees one, and what is promised of it."""
import bisect
import collections
import gzip
import json
import math
import re
import time
import zlib
from pathlib import Path

from .digests import fingerprint

ENDINGS = (".zarr", ".vrt", ".tif")
# A job writes both, the labels and their confidence.
LAYERS = ("map", "sure")


def output(root, out):
    labels, confidence = (f"{root}/{out}/{layer}{Path(out).suffix}" for layer in LAYERS)
    return {"path": labels, "confidence": confidence}


def read_zarr(path):
    """Goes by the consolidated metadata, as xarray does."""
    metadata = json.loads((path / ".zmetadata").read_text())["metadata"]
    parts = [metadata[".zattrs"]["seamline"]["digest"].encode()]
    for key in sorted(key for key in metadata if key.endswith("/.zarray")):
        array = metadata[key]
        rows, columns = (math.ceil(length / chunk) for length, chunk in zip(array["shape"], array["chunks"]))
        names = [f"{row}{array['dimension_separator']}{column}" for row in range(rows) for column in range(columns)]
        parts += [gzip.decompress(((path / key).parent / name).read_bytes()) for name in names]
    return b"".join(parts)


def read_vrt(path):
    text = path.read_text()
    pieces = re.findall(r">([^<>]+)</SourceFilename>", text)
    digest = re.search(r'"SEAMLINE_DIGEST">(\w+)', text)[1]
    return digest.encode() + b"".join((path.parent / piece).read_bytes() for piece in pieces)


def read_once(path):
    if not (path / ".zmetadata" if path.suffix == ".zarr" else path).exists():
        return None
    try:
        return fingerprint({".zarr": read_zarr, ".vrt": read_vrt, ".tif": type(path).read_bytes}[path.suffix](path))
    except (OSError, EOFError, ValueError, TypeError, zlib.error) as error:
        return f"broken: {error!r}"


def read(path):
    """A fingerprint of the pixels and of the digest in the provenance, None if there is no map, or why it cannot be read.

    A map may be replaced while it is being read, so a reading counts only if the next one agrees."""
    reading = read_once(path)
    while True:
        time.sleep(0.02)
        previous, reading = reading, read_once(path)
        if reading == previous:
            return reading


def leftovers(folder):
    return needless([str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file()])


def needless(paths, set_aside=0):
    """Of the files in an output's folder, all but the maps, their logs and proofs, one earlier version of each, and those `set_aside`."""
    name = rf"(?:{'|'.join(LAYERS)})\.\w+"
    found, versions = [], collections.defaultdict(set)
    for path in paths:
        if match := re.match(rf"(\.seamline/{name}/(?:kept|extras)|{name}\.pieces)/([^/]+)/", path):
            versions[match[1]].add(match[0])
        elif not re.fullmatch(rf"{name}(\.aux\.xml|/(\w+/)?(\.z\w+|[\d./]+))?|\.seamline/({name}/log/\d+\.json|\.probes/\w+)", path):
            found.append(path)
    return found + [each for top, folders in versions.items() if len(folders) > 1 + set_aside + top.endswith((".pieces", "/extras")) for each in sorted(folders)]


def a_map_is_whole_and_the_latest(record, reference):
    """Whenever OUT is read, it holds one process's map of the last job that was seen to be done, or of one submitted since."""
    orders = collections.defaultdict(list)
    for order in record.of("publish"):
        orders[order["out"]].append(order)
    jobs = {(entry["user"], entry["key"]): job for job, entry in record.admissions}
    done = record.first_seen_done()
    for look in record.of("look"):
        earlier = orders[look["out"]]
        allowed = {None}
        for place in reversed(range(bisect.bisect(earlier, look["ended"], key=lambda order: order["ended"]))):
            if job := jobs.get((earlier[place]["user"], earlier[place]["key"])):
                allowed.add(reference.maps(record.works[job], Path(look["out"]).suffix)[look["layer"]])
                if done[job] < look["began"]:
                    allowed.remove(None)
                    break
        if look["map"] not in allowed:
            yield f"{look['out']} does not hold the latest job's {look['layer']}, whole", look


def publishing_leaves_no_pieces(record, _):
    """After the faults, once one more job has published to each OUT."""
    for entry in record.of("leftovers"):
        if needless(entry["files"], versions_set_aside(record, entry.get("out"))):
            yield "unpublished pieces are left", entry


def versions_set_aside(record, out):
    """A converged version is kept for good if two that did not converge follow it."""
    jobs = {(entry["user"], entry["key"]): job for job, entry in record.admissions}
    converged = {entry["job"]: entry["event"]["status"] == "converged" for entry in record.events("done")}
    ordered = [jobs.get((order["user"], order["key"])) for order in record.of("publish") if order["out"] == out]
    ends = [converged[job] for job in ordered if job in converged]
    return sum(ends[at : at + 3] == [True, False, False] for at in range(len(ends)))


def done_means_published(record, _):
    for sight in record.sights:
        if sight.status and sight.state == "done" and not (sight.status.get("output") or {"published": True})["published"]:
            yield f"job {sight.job} is done, and its output is not published", sight.entry
