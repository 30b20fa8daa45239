"""The `seamline` program, as the wheel installs it."""
import signal
import sys

from . import _native, _polygons

# -P would be plainer, but is newer than the oldest Python that we serve: a node starts in the cluster's folder, and
# must not import what lies there.
RELAUNCH = [sys.executable, "-c", "import sys; del sys.path[0]; from seamline.__main__ import main; main()"]


def main() -> None:
    # The interpreter would only note Ctrl-C, for a time when it has control again.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if sys.argv[1:2] == ["rasterize"]:
        sys.exit(_polygons.main(sys.argv[2:]))
    sys.exit(_native.main(sys.argv, RELAUNCH))


if __name__ == "__main__":
    main()
