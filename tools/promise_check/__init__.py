"""Runs a cluster on one machine under load and faults, and holds what its clients saw against PROMISES.md, the frozen list in this folder.

It builds on the clients, faults and checks of tools/history, and on the networks and disks of tools/sandbox.py. Like them, it was written
without reading the engine. CONTRIBUTING.md says what it does, and `python tools/promise_check --help` how to run it.
"""
