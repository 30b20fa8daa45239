"""Nodes started by hand with `seamline node`, whose every connection passes through a relay that can be cut.

Node i listens on one loopback address and advertises another, where the relay listens. Nothing needs privileges.
"""
import asyncio
import collections
import contextlib
import http.client
import json
import os
import random
import shutil
import socket
import struct
import subprocess
import threading
import time
import types
from pathlib import Path

import jobs
import rig

FIRST_PORT, PORTS_PER_NODE = 9000, 3


def loopback_address():
    """One of 16 million, so that tests which run at the same time do not collide."""
    draw = random.SystemRandom().randint
    return f"127.{draw(1, 254)}.{draw(0, 255)}.{draw(1, 254)}"


class ByHand(rig.Cluster):
    """A cluster whose nodes are started one by one, and which can then be treated like one from `cluster up`."""

    def __init__(self, folder):
        super().__init__(folder)
        self.commands, self.machines, self.children = {}, {}, []

    def describe(self, addresses):
        """Writes what clients and `cluster status` read."""
        for name in ("logs", "pids"):
            (self.folder / name).mkdir(parents=True)
        rig.succeed("credentials", self.credentials)
        nodes = [{"name": name, "address": address} for name, address in addresses.items()]
        plan = {"id": "seamline", "nodes": nodes, "settings": {"etcd": []}, "next_address": "127.0.0.1:1", "next_number": 0}
        (self.folder / "cluster.json").write_text(json.dumps(plan))

    def launch(self, name, options, prefix=()):
        options = dict(data=self.disk(name), name=name, threads=1, memory="1GiB", credentials=self.credentials) | options
        self.machines[name] = options["machine"]
        self.commands[name] = [*prefix, jobs.binary(), "node", "--allow-read=/", *(f"--{key}={value}" for key, value in options.items())]
        self.start(name)

    def start(self, *names):
        for name in names:
            with open(self.folder / "logs" / f"{name}.log", "a") as log:
                self.children.append(subprocess.Popen(self.commands[name], stderr=log, start_new_session=True))
            self.pids[name] = self.children[-1].pid
            (self.folder / "pids" / name).write_text(str(self.pids[name]))

    def create(self, name):
        rig.succeed("cluster", "create", "--data", self.disk(name))

    def machine(self, name):
        return self.machines[name]

    def ready(self):
        is_ready = lambda node: node["trouble"] is None and node["nodes_up"] == len(self.commands)
        rig.until(lambda: all(map(is_ready, self.nodes().values())), "every node to be ready")
        self.voters()
        return self

    def close(self, quietly=False):
        try:
            super().close(quietly)
        finally:
            for child in self.children:
                child.kill()
                child.wait()


class Relayed(ByHand):
    """A cluster with partitions. Clients reach every node directly, whichever side it is on."""

    def __init__(self, folder):
        super().__init__(folder)
        self.inner, self.outer = loopback_address(), loopback_address()
        self.cuts = set()
        self.passed, self.lost = collections.Counter(), collections.Counter()
        self.servers = []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def up(self, machines, **options):
        self.launch_all(machines, **options)
        self.create("n1")
        return self.ready()

    def launch_all(self, machines, **options):
        """One node for each entry of `machines`, all started at once. The first three are the seeds."""
        ports = {f"n{i + 1}": FIRST_PORT + PORTS_PER_NODE * i for i in range(len(machines))}
        for name, port in ports.items():
            asyncio.run_coroutine_threadsafe(self.listen(name, port), self.loop).result()
        self.describe({name: f"{self.inner}:{port}" for name, port in ports.items()})
        seeds = ",".join(f"{self.outer}:{port}" for port in list(ports.values())[:3])
        for (name, port), machine in zip(ports.items(), machines):
            self.launch(name, dict(listen=f"{self.inner}:{port}", advertise=self.outer, join=seeds, machine=machine) | options)
        return self

    def cut(self, senders, receivers):
        """From now on, whatever these send to those is lost without a word."""
        self.cuts |= {(sender, receiver) for sender in senders for receiver in receivers}
        self.last_fault = time.time()

    def partition(self, *side):
        others = [name for name in self.pids if name not in side]
        self.cut(side, others)
        self.cut(others, side)

    def heal(self):
        self.cuts = set()

    async def listen(self, name, first_port):
        for port in range(first_port, first_port + PORTS_PER_NODE):
            relay = lambda reader, writer, port=port: self.relay(name, port, reader, writer)
            self.servers.append(await asyncio.start_server(relay, self.outer, port))

    async def relay(self, name, port, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            caller = self.owner(writer.get_extra_info("peername"), (self.outer, port))
            far_reader, far_writer = await asyncio.open_connection(self.inner, port)
            await asyncio.gather(self.pump((caller, name), reader, far_writer), self.pump((name, caller), far_reader, writer))

    async def pump(self, link, reader, writer):
        """Copies one direction. A stream that has lost bytes cannot go on, so it is closed once its link is whole."""
        has_hole = False
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while (data := await reader.read(1 << 16)) and not (has_hole and link not in self.cuts):
                has_hole = link in self.cuts
                (self.lost if has_hole else self.passed)[link] += len(data)
                if not has_hole:
                    writer.write(data)
                    await writer.drain()

    def owner(self, far_end, near_end):
        """The node whose process, or whose etcd, made this connection to the relay."""
        # A socket that has been closed has no inode, and then there is no need to search.
        if inode := inode_of(far_end, near_end):
            for name, pid in list(self.pids.items()):
                if f"socket:[{inode}]" in open_files(pid):
                    return name
        raise ConnectionError("the caller has gone")

    def close(self, quietly=False):
        try:
            super().close(quietly)
        finally:
            for server in self.servers:
                self.loop.call_soon_threadsafe(server.close)


class Choked(Relayed):
    """Long packets for the node that is named `choked` wait, with all that follow them. Those of etcd are spared."""

    choked = None

    async def pump(self, link, reader, writer):
        _, port = writer.get_extra_info("peername") or (None, 0)
        is_for_the_node = port == FIRST_PORT + PORTS_PER_NODE * (int(link[1].removeprefix("n")) - 1)

        async def read(most):
            data = await reader.read(most)
            while is_for_the_node and link[1] == self.choked and len(data) > 4000:
                await asyncio.sleep(0.05)
            return data

        await super().pump(link, types.SimpleNamespace(read=read), writer)


class Distant(Relayed):
    """Packets between nodes take `delay` seconds each way. Those of etcd are spared."""

    delay = 0

    def spares(self, port):
        return (port - FIRST_PORT) % PORTS_PER_NODE

    async def relay(self, name, port, reader, writer):
        if self.spares(port):
            return await super().relay(name, port, reader, writer)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(self.inner, port)
            await asyncio.gather(self.carry(reader, far_writer), self.carry(far_reader, writer))

    async def carry(self, reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while parcel := await queue.get():
                    due, data = parcel
                    await asyncio.sleep(due - time.monotonic())
                    writer.write(data)

        delivering = asyncio.ensure_future(deliver())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                queue.put_nowait((time.monotonic() + self.delay, data))
        queue.put_nowait(None)
        await delivering


class DistantVoters(Distant):
    """Only the packets of etcd take that long."""

    def spares(self, port):
        return not super().spares(port)


class Remote(Distant):
    """Only clients are `delay` seconds away. Their connections first take a round trip, as TCP's handshake does."""

    async def relay(self, name, port, reader, writer):
        with contextlib.suppress(ConnectionError):
            self.owner(writer.get_extra_info("peername"), (self.outer, port))
            return await Relayed.relay(self, name, port, reader, writer)
        await asyncio.sleep(2 * self.delay)
        await super().relay(name, port, reader, writer)


def inode_of(source, target):
    """Asks the kernel for one TCP socket, as sock_diag(7) describes. Reading /proc/net/tcp would stall the relay."""
    sock_diag, by_family, request, any_state, no_cookie = 4, 20, 1, 0xFFFFFFFF, b"\xff" * 8
    ends = struct.pack("!HH16s16s4x", source[1], target[1], socket.inet_aton(source[0]), socket.inet_aton(target[0]))
    body = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, any_state) + ends + no_cookie
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(body), by_family, request) + body)
        reply = kernel.recv(4096)
    return struct.unpack_from("=I", reply, 84)[0] if struct.unpack_from("=H", reply, 4)[0] == by_family else None


def open_files(pid):
    """What a process and its children have open."""
    with contextlib.suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(f"/proc/{pid}/fd/{number}")
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                    yield from open_files(child)


class TheirEtcd:
    """Three members that the test looks after."""

    def __init__(self, folder):
        self.folder, self.ip, self.members = folder, loopback_address(), {}
        self.urls = [f"http://{self.ip}:{9000 + i}" for i in range(3)]

    def start(self, *members):
        peer = lambda i: f"http://{self.ip}:{9010 + i}"
        for i in members:
            options = {"name": i, "data-dir": self.folder / str(i), "initial-cluster": ",".join(f"{j}={peer(j)}" for j in range(3))}
            options |= {"listen-client-urls": self.urls[i], "advertise-client-urls": self.urls[i]}
            options |= {"listen-peer-urls": peer(i), "initial-advertise-peer-urls": peer(i)}
            self.members[i] = subprocess.Popen(["etcd", *(f"--{k}={v}" for k, v in options.items())], stderr=subprocess.DEVNULL)

    def kill(self, *members):
        for i in members:
            self.members[i].kill()
            self.members[i].wait()

    def revision(self):
        """It grows by one with each transaction that writes."""
        return int(self.ask("kv/range", {"key": "AA=="}, "header")["revision"])

    def transactions(self):
        """It grows by one with each, whether or not that writes."""
        # This read waits until the member has all that is committed.
        self.revision()
        return int(self.ask("maintenance/status", {}, "raftIndex"))

    def ask(self, method, body, field):
        def look():
            with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(self.urls[0].removeprefix("http://"))) as connection:
                connection.request("POST", f"/v3/{method}", json.dumps(body))
                return json.load(connection.getresponse()).get(field)

        return rig.until(look, f"etcd's {field}")

    def empty(self):
        """Replaces it by a new one at the same addresses."""
        self.kill(0, 1, 2)
        shutil.rmtree(self.folder)
        self.start(0, 1, 2)
