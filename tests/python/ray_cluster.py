"""A real Ray cluster of several nodes, each at a loopback address of its own."""
import contextlib
import os
import random
import secrets
import select
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import ray

import network
import rig

# Ray reads its token once in a process.
TOKEN = secrets.token_hex()


class RayCluster:
    """Each node is a process group, so that it can be killed as a machine would be."""

    def __init__(self):
        self.cpus = 0
        self.hosts = [network.loopback_address() for _ in range(5)]
        self.machines = {}
        # A socket's path must be short, and pytest's folders are not.
        self.scratch = tempfile.TemporaryDirectory(prefix="ray")
        # Even with its usage statistics off, the head asks each cloud's metadata service where it runs, unless this
        # file in its home folder tells it.
        Path(self.scratch.name, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        # Any other HTTP request for a host beyond this machine ends here, unanswered.
        self.dead_end = socket.create_server(("127.0.0.1", 0))

    def environment(self):
        proxy = f"http://127.0.0.1:{self.dead_end.getsockname()[1]}"
        proxies = {"http_proxy": proxy, "https_proxy": proxy, "no_proxy": "localhost,127.0.0.1,127.0.0.0/8"}
        proxies |= {name.upper(): value for name, value in proxies.items()}
        # Given an address, the head reports there that its statistics are off.
        return os.environ | proxies | {"HOME": self.scratch.name, "RAY_USAGE_STATS_REPORT_URL": ""}

    def has_reached_out(self):
        return bool(select.select([self.dead_end], [], [], 0)[0])

    def up(self, machines):
        self.port = port_for_a_head()
        self.start(0, "--head", f"--port={self.port}", "--include-dashboard=false", f"--temp-dir={self.scratch.name}")
        for machine in range(1, machines):
            self.join(machine)

    def join(self, machine, *options):
        self.start(machine, f"--address={self.hosts[0]}:{self.port}", *options)

    def start(self, machine, *options):
        command = [Path(sys.executable).with_name("ray"), "start", "--block", f"--node-ip-address={self.hosts[machine]}"]
        command += [f"--num-cpus={self.cpus}", "--object-store-memory=80000000", "--disable-usage-stats"]
        # Workers take whatever ports are free, since these nodes share one host.
        command += ["--min-worker-port=0", "--max-worker-port=0", "--dashboard-agent-listen-port=0", *options]
        log = Path(self.scratch.name, f"{machine}.log")
        with log.open("w") as out:
            process = self.machines[machine] = subprocess.Popen(
                command, stdout=out, stderr=out, env=self.environment(), start_new_session=True
            )
        rig.until(lambda: process.poll() is not None or "--block" in log.read_text(), "a Ray node")
        assert process.poll() is None, log.read_text()
        if machine == 0:
            ray.init(address=f"{self.hosts[0]}:{self.port}", _node_ip_address=self.hosts[0], log_to_driver=False)

    def kill(self, *machines):
        """Ray gives its workers process groups of their own, but they stay in their machine's session."""
        sessions = [self.machines.pop(machine) for machine in machines]
        while victims := [pid for pid in live_processes() if session_of(pid) in [it.pid for it in sessions]]:
            for pid in victims:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            for process in sessions:
                process.poll()

    def down(self):
        ray.shutdown()
        self.kill(*self.machines)


def port_for_a_head():
    """One that is free on every address, as the head needs it. Lower ports are those of other tests' clusters, and higher ones the kernel's."""
    for port in random.SystemRandom().sample(range(17_000, 32_000), 100):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("", port))
            return port
    raise AssertionError("no port is free")


def live_processes():
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            if (path / "stat").read_text().rpartition(")")[2].split()[0] != "Z":
                yield int(path.name)


def session_of(pid):
    with contextlib.suppress(ProcessLookupError):
        return os.getsid(pid)
