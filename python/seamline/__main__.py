"""The `seamline` program, as the wheel installs it."""
import signal
import sys

from . import _native, _polygons
from ._relaunch import RELAUNCH, hold_for_children


def main() -> None:
    # The interpreter would only note Ctrl-C, for a time when it has control again.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if sys.argv[1:2] == ["rasterize"]:
        sys.exit(_polygons.main(sys.argv[2:]))
    hold_for_children(_native.__file__)
    sys.exit(_native.main(sys.argv, RELAUNCH))


if __name__ == "__main__":
    main()
