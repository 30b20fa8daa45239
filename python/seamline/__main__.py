"""The `seamline` program, as the wheel installs it."""
import signal
import sys

from . import _commands, _native
from ._relaunch import RELAUNCH, hold_for_children


def main() -> None:
    # The interpreter would only note Ctrl-C, for a time when it has control again.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_commands.run(sys.argv[1:], run_program))


def run_program(words: list[str]) -> int:
    hold_for_children(_native.__file__)
    return _native.main([sys.argv[0], *words], RELAUNCH)


if __name__ == "__main__":
    main()
