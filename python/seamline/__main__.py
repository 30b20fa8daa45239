"""The `seamline` program, as the wheel installs it."""
import contextlib
import os
import signal
import sys

from . import _commands, _native
from ._relaunch import RELAUNCH, hold_for_children


def main() -> None:
    # The interpreter would only note Ctrl-C, for a time when it has control again.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        try:
            sys.exit(_commands.run(sys.argv[1:], run_program))
        finally:
            if sys.stdout:
                sys.stdout.flush()
    except OSError as error:
        with contextlib.suppress(OSError):
            print(f"error: {error}", file=sys.stderr, flush=True)
        # The interpreter would try the same writes again as it exits, and then give a code of its own.
        for stream in filter(None, (sys.stdout, sys.stderr)):
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
        sys.exit(1)


def run_program(words: list[str]) -> int:
    hold_for_children(_native.__file__)
    return _native.main([sys.argv[0], *words], RELAUNCH)


if __name__ == "__main__":
    main()
