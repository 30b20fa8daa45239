"""Gives a process that may have been forked in the middle of a call an engine of its own.

Such a process has none of the call's threads. Any lock that one of them held stays locked, also in the allocator and in
other libraries, and whatever they were initialising is never finished. Only a new copy of the native module is free of
that. It is loaded at the first use, since most such processes never make one.

So take nothing out of `_native` to keep it. Look it up at each use.
"""

import contextlib
import importlib.machinery
import importlib.util
import os
import shutil
import tempfile
import threading
from typing import Any

from . import _native


class Engine:
    """Holds the native module's functions and classes, and sees which threads use them."""

    def __init__(self) -> None:
        self.parts = {name: vars(_native).pop(name) for name in list(vars(_native)) if not name.startswith("_")}
        self.file = os.stat(_native.__file__)
        self.users: set[threading.Thread] = set()
        self.calls: set[int] = set()
        """The ids of those that are under way on the engine's own threads."""
        self.lock, self.is_suspect, self.copies = threading.Lock(), False, 0

    def look_up(self, name: str) -> Any:
        if name not in self.parts:
            raise AttributeError(name)
        if (thread := threading.current_thread()) not in self.users:
            self.forget_ended_threads()
            self.users.add(thread)
        if self.is_suspect:
            self.renew()
        return self.parts[name]

    def forget_ended_threads(self) -> None:
        self.users.difference_update([thread for thread in self.users.copy() if not thread.is_alive()])

    def begin_child(self) -> None:
        self.is_suspect |= bool(self.calls or self.users - {threading.current_thread()})
        self.lock, self.users, self.calls = threading.Lock(), set(), set()
        # A process's first call holds this while it looks for the temporary folder, and Python does not renew it.
        vars(tempfile)["_once_lock"] = threading.Lock()

    def renew(self) -> None:
        with self.lock:
            if self.is_suspect:
                # Where no copy can be loaded, the inherited engine is still the best chance.
                with contextlib.suppress(OSError, ImportError, AttributeError):
                    copy = self.load_copy()
                    self.parts = {name: copy[name] for name in self.parts}
                self.is_suspect = False

    def load_copy(self) -> dict[str, Any]:
        with open(_native.__file__, "rb") as original, open(os.memfd_create("seamline"), "wb") as copy:
            if not os.path.samestat(os.fstat(original.fileno()), self.file):
                raise ImportError("the package has been replaced")
            shutil.copyfileobj(original, copy)
            copy.flush()
            # The system would take a path that an ancestor has loaded for the same library.
            self.copies += 1
            path = f"/proc/self/fd/{'./' * self.copies}{copy.fileno()}"
            loader = importlib.machinery.ExtensionFileLoader(_native.__name__, path)
            module = importlib.util.module_from_spec(importlib.machinery.ModuleSpec(loader.name, loader, origin=path))
            loader.exec_module(module)
            return vars(module)


engine = Engine()
vars(_native)["__getattr__"] = engine.look_up
os.register_at_fork(before=engine.forget_ended_threads, after_in_child=engine.begin_child)
