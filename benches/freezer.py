#!/usr/bin/env python3
"""Freezes a node's process group, and so its etcd too, at random times. Run one beside each node.

    freezer.py PID --for 2 --every 100 --seconds 600      frozen for 2 s about once in 100 s
    freezer.py PID --for 0.09 --every 0.1 --steady        ten times slower, but still answering
"""
import argparse
import os
import random
import signal
import sys
import time

cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
cli.add_argument("group", type=int, help="the pid of a node that leads its own process group")
cli.add_argument("--for", dest="length", type=float, default=2, help="seconds that a freeze lasts")
cli.add_argument("--every", type=float, default=100, help="mean seconds from the start of one to the next")
# Off by default, since real freezes come at random. Turn it on to make a node slow. See journal/the-first-figures.md.
cli.add_argument("--steady", action="store_true", help="at even intervals")
cli.add_argument("--seconds", type=float, default=600, help="when to stop")
arguments = cli.parse_args()

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
end, between, freezes = time.monotonic() + arguments.seconds, arguments.every - arguments.length, 0
try:
    while (wait := between if arguments.steady else random.expovariate(1 / between)) < end - time.monotonic():
        time.sleep(wait)
        os.killpg(arguments.group, signal.SIGSTOP)
        freezes += 1
        try:
            time.sleep(arguments.length)
        finally:
            os.killpg(arguments.group, signal.SIGCONT)
except ProcessLookupError:
    pass
finally:
    print(f"{freezes} freezes")
