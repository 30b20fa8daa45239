"""The `seamline` program, as it starts itself: for a node, or for a node's child.

This is a script, and loads only the compiled module. To import the package, with NumPy, would cost each child a third of a second and 15 MiB.
"""
import importlib.machinery
import importlib.util
import os
import signal
import sys

# A script's folder takes the place of the current one on the path, so a node imports nothing from the cluster's.
RELAUNCH = [sys.executable, "-S", os.path.abspath(__file__)]

if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    spec = importlib.machinery.PathFinder.find_spec("seamline._native", [os.path.dirname(RELAUNCH[-1])])
    assert spec and spec.loader, "the package has no compiled module"
    native = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(native)
    sys.exit(native.main(sys.argv, RELAUNCH))
