"""Makes etcd's packets take their time in the router. Not every kernel has netem, so they pass through this process."""

import collections
import contextlib
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

DEVICE, ETCD_PORTS = "delay", "7401-7402"
SET_INTERFACE, TUNNEL_WITHOUT_HEADERS = 0x400454CA, 0x1001


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


@contextlib.contextmanager
def delaying_etcd(round_trip: float) -> Iterator[None]:
    """For the router of a sandbox. The packets that are on their way at the end are lost."""
    rules = [f"priority 1 iif {DEVICE} table main"]
    rules += [f"priority 2 ipproto tcp {end} {ETCD_PORTS} table 1" for end in ("sport", "dport")]
    with open("/dev/net/tun", "r+b", buffering=0) as tunnel:
        fcntl.ioctl(tunnel, SET_INTERFACE, struct.pack("16sH22x", DEVICE.encode(), TUNNEL_WITHOUT_HEADERS))
        for setting in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
            setting.write_text("0")
        with subprocess.Popen([sys.executable, __file__, str(round_trip / 2)], stdin=tunnel, stdout=tunnel) as line:
            try:
                ip(f"link set {DEVICE} txqueuelen 10000 up", f"route add default dev {DEVICE} table 1")
                ip(*(f"rule add {rule}" for rule in rules))
                yield
                ip(*(f"rule del {rule}" for rule in reversed(rules)))
            finally:
                line.kill()


def pass_on(seconds: float) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([0], [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
            packets.append((time.monotonic() + seconds, os.read(0, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(1, packets.popleft()[1])


if __name__ == "__main__":
    pass_on(float(sys.argv[1]))
