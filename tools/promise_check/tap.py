"""Times the nodes' streams where the recorder cannot delay them: by the kernel's stamp on each packet that passes the router.

The recorder is one Python process with a hundred threads, and may read a line long after it has arrived. So a process of its own notes
the packets between clients and nodes. A second one, the canary, only sleeps, and notes when the machine has let it oversleep.
"""
import bisect
import contextlib
import ctypes
import itertools
import socket
import struct
import subprocess
import sys
import time
from typing import NamedTuple

PORT = 7400
FIN, SYN, RESET = 1, 2, 4
EVERY_PROTOCOL, ATTACH_FILTER, FORCE_BUFFER, STAMP_PACKETS = 3, 26, 33, 35
# Classic BPF. It passes the headers of each packet whose source or destination ends in .1, as only the router's addresses do.
FILTER = [(0x30, 0, 0, 15), (0x15, 2, 0, 1), (0x30, 0, 0, 19), (0x15, 0, 1, 1), (0x06, 0, 0, 40), (0x06, 0, 0, 0)]
PACKET, STALL = struct.Struct("<dBH?BII"), struct.Struct("<dd")
NAP_SECONDS = 0.02
# Shorter silences are of no interest.
NOTABLE_SECONDS = 0.9


class Packet(NamedTuple):
    time: float
    machine: int
    client_port: int
    is_from_node: bool
    flags: int
    sequence: int
    length: int


def capture(file):
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in FILTER))
    tap.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, struct.pack("HP", len(FILTER), ctypes.addressof(program)))
    tap.setsockopt(socket.SOL_SOCKET, FORCE_BUFFER, 1 << 28)
    tap.setsockopt(socket.SOL_SOCKET, STAMP_PACKETS, 1)
    while True:
        headers, stamps, _, _ = tap.recvmsg(40, 64)
        if len(headers) < 40 or headers[0] != 0x45 or headers[9] != socket.IPPROTO_TCP or not stamps:
            continue
        source, destination, sequence, _, words, flags = struct.unpack_from("!HHIIBB", headers, 20)
        length = int.from_bytes(headers[2:4], "big") - 20 - 4 * (words >> 4)
        if PORT in (source, destination) and (length or flags & (FIN | SYN | RESET)):
            seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
            ends = (headers[14], destination, True) if source == PORT else (headers[18], source, False)
            file.write(PACKET.pack(seconds + nanoseconds / 1e9, *ends, flags, sequence, length))


def sing(file):
    while True:
        due = time.time() + NAP_SECONDS
        time.sleep(NAP_SECONDS)
        if (now := time.time()) > due + NAP_SECONDS:
            file.write(STALL.pack(due, now))


@contextlib.contextmanager
def listening(folder):
    """Each process has a session of its own, as a node does, so the scheduler treats them alike."""
    processes = [subprocess.Popen([sys.executable, "-I", __file__, folder / name], start_new_session=True) for name in ("packets", "stalls")]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def unpack(path, layout):
    content = path.read_bytes()
    return layout.iter_unpack(content[: len(content) - len(content) % layout.size])


def waits(packets, first_line_end):
    """For each line of a stream, the spans in which the client was waiting for the node. For the first, those of the handshake count too."""
    accepted = next((packet for packet in packets if packet.is_from_node and packet.flags & SYN), None)
    if accepted is None:
        return
    start, spans, is_first = accepted.sequence + 1, [], True
    for before, packet in itertools.pairwise(packets):
        # The tap also sees the refusals of a machine that has no power, which the router drops. Those end no connection.
        if packet.time > accepted.time and (packet.flags & RESET or packet.flags & FIN and not packet.length):
            return
        if packet.is_from_node:
            spans.append((before.time, packet.time))
            # The client's count of bytes may include a FIN.
            if not is_first or packet.length and (packet.sequence + packet.length - start) % 2**32 >= first_line_end - 1:
                yield is_first, spans
                spans, is_first = [], False


def timed_streams(record, folder):
    """Entries for the record: one for each stream that the tap has seen, with its notable silences."""
    if not (folder / "packets").exists():
        return
    origin, nodes = record.entries[0]["unix_time"], record.entries[0]["nodes"]
    stalls = [(began - origin, ended - origin) for began, ended in unpack(folder / "stalls", STALL)]
    streams = [(watch, events) for watch, events in record.streams() if events and "received" in events[0]]
    by_ends = {(nodes.index(watch["node"]), watch["port"]): [] for watch, _ in streams}
    for stamp, *fields in unpack(folder / "packets", PACKET):
        if (packets := by_ends.get(tuple(fields[:2]))) is not None:
            packets.append(Packet(stamp - origin, *fields))
    for watch, events in streams:
        packets = sorted(by_ends[nodes.index(watch["node"]), watch["port"]])
        packets = packets[bisect.bisect(packets, (watch["began"] - 0.001,)) :]
        if not packets or not packets[0].flags & SYN or packets[0].time > watch["ended"]:
            continue
        lines = list(waits(packets, events[0]["received"]))
        silences = []
        for is_first, spans in lines:
            if (seconds := sum(ended - began for began, ended in spans)) > NOTABLE_SECONDS:
                stalled = sum(max(0, min(ended, b) - max(began, a)) for began, ended in spans for a, b in stalls)
                silences.append({"from": spans[0][0], "to": spans[-1][1], "seconds": seconds, "stalled": stalled, "is_first": is_first})
        if lines:
            about = {key: watch[key] for key in ("began", "node", "job", "stream")}
            yield {"op": "timed stream", **about, "ended": silences[-1]["to"] if silences else watch["ended"], "silences": silences}


if __name__ == "__main__":
    with open(sys.argv[1], "wb", buffering=0) as notes:
        (capture if sys.argv[1].endswith("packets") else sing)(notes)
