"""Imports NumPy for the `seamline` command, before any other module does.

OpenBLAS starts a thread for each core, and each spins for a tenth of a second before it sleeps. On 32 cores that costs
more than the polygons of 300 megapixels. A program that imports this package keeps its own settings.
"""

import importlib
import os
import sys

# Its threads then spin for 2^4 cycles.
SETTING, BRIEFLY = "OPENBLAS_THREAD_TIMEOUT", "4"


def is_the_command() -> bool:
    """While Python looks for the module of `-m`, that flag is the first argument, and the module's name is not there."""
    arguments = getattr(sys, "argv", [])
    if arguments[:1] == ["-m"]:
        return sys.orig_argv[-len(arguments) :][:1] == ["seamline"]
    return bool(arguments) and os.path.basename(arguments[0]) == "seamline"


if is_the_command() and SETTING not in os.environ:
    os.environ[SETTING] = BRIEFLY
    try:
        importlib.import_module("numpy")
    finally:
        del os.environ[SETTING]
