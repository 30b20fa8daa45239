"""The `seamline` program, as it starts itself: for a node, or for a node's child.

This is a script, and loads only the compiled module. To import the package, with NumPy, would cost each child a third of a second and 15 MiB.
"""
import importlib.machinery
import os
import signal
import sys

# A script's folder takes the place of the current one on the path, so a node imports nothing from the cluster's.
RELAUNCH = [sys.executable, "-S", os.path.abspath(__file__)]

# Where a node's children find the compiled module that the node has loaded.
NODES_MODULE = "SEAMLINE_NODES_MODULE"


def hold_for_children(module: str) -> None:
    """Keeps a node's compiled module open, since its children must be of its build also once an upgrade has replaced that file."""
    if sys.argv[1:2] == ["node"]:
        os.environ[NODES_MODULE] = f"/proc/{os.getpid()}/fd/{os.open(module, os.O_RDONLY)}"


def module_to_load() -> str:
    if sys.argv[1:2] == ["quarantine"] and os.path.exists(held := os.environ.get(NODES_MODULE, "")):
        return held
    spec = importlib.machinery.PathFinder.find_spec("seamline._native", [os.path.dirname(RELAUNCH[-1])])
    assert spec and spec.origin, "the package has no compiled module"
    return spec.origin


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    loader = importlib.machinery.ExtensionFileLoader("seamline._native", module_to_load())
    hold_for_children(loader.path)
    native = loader.create_module(importlib.machinery.ModuleSpec(loader.name, loader, origin=loader.path))
    loader.exec_module(native)
    sys.exit(native.main(sys.argv, RELAUNCH))
