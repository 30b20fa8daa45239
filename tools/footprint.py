"""The memory of a node, which runs its tiles in child processes. Its member of etcd is left out, as it is of `--memory`."""
import contextlib
from pathlib import Path


def memory_of(pid, field="VmRSS"):
    """A figure of one process, in bytes, or 0 if it has gone."""
    with contextlib.suppress(OSError, StopIteration):
        return 1024 * next(int(line.split()[1]) for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith(f"{field}:"))
    return 0


def children_of(node):
    children = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{node}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                children += [pid for pid in path.read_text().split() if b"\0quarantine\0" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    return children


def held_by(node, field="VmRSS"):
    """What a node and its children hold now. The program's code, which they share, is counted once at most."""
    return memory_of(node, field) + sum(memory_of(child, "RssAnon") for child in children_of(node))


def peak_bytes(node):
    """The least that a node and its children can have held at their peak. The kernel keeps no peak of a sum."""
    return max(held_by(node), *(memory_of(pid, "VmHWM") for pid in (node, *children_of(node))))
