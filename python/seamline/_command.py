"""Runs one of the program's commands in this process, and turns what it says into events and exceptions."""
import json
import logging
import os
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from . import _native
from ._errors import BY_EXIT_CODE
from ._progress import Display, is_watched

Event = dict[str, Any]
Progress = bool | Callable[[Event], object] | None

log = logging.getLogger("seamline")

FLAG = re.compile(r'(?P<program>`seamline [^`]*`|rio \w+ --\w+)|(?<![\w/-])--(?P<flag>[a-z][a-z-]*)( <\S+>| (?P<kind>"\w+"))?')


def flags(options: Mapping[str, Any]) -> list[str]:
    """`max_rounds=5` is `--max-rounds=5`. True is a flag without a value, and False and None are no flag at all."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        value = np.asarray(value).item() if getattr(value, "shape", None) == () else value
        if value is True:
            words.append(flag)
        elif value is not None and value is not False:
            words.append(f"{flag}={text(value)}")
    return words


def text(value: Any) -> str:
    if isinstance(value, (str, os.PathLike)):
        return os.fspath(value)
    return ",".join(map(text, value)) if hasattr(value, "__len__") else str(value)


def events(words: Sequence[str], progress: Progress = False) -> Iterator[Event]:
    """The command's events. To stop reading them, by Ctrl-C or otherwise, ends the command."""
    display = Display(is_watched() if progress is None else progress is True)
    command = _native.Command(words)
    try:
        for kind, line, number in command:
            if kind == "failure":
                raise BY_EXIT_CODE[int(number)](as_keywords(line))
            if kind == "note":
                log.info(as_keywords(line))
                continue
            event = json.loads(line) if kind == "result" else {"event": "step", "step": line, "done": number}
            (progress if callable(progress) else display.show)(event)
            if event.get("event") not in ("step", "progress"):
                yield event
    finally:
        command.interrupt()
        display.clear()


def as_keywords(message: str) -> str:
    """Calls each of our flags in a message by its keyword. Those in advice to run some program stay."""
    def keyword(found: re.Match[str]) -> str:
        return found[0] if found["program"] else found["flag"].replace("-", "_") + "=" + (found["kind"] or "")

    message = re.sub(r"(?<=--scores )(logits|probabilities)\b", r'"\1"', message)
    return FLAG.sub(keyword, message)
