"""One line that says how far a job has come, in a terminal or a notebook."""
import sys
import time
from typing import Any

REDRAW_SECONDS = 0.2
BAR_WIDTH = 24


def is_watched() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class Display:
    def __init__(self, is_shown: bool) -> None:
        self.is_shown, self.drawn_at, self.width = is_shown, time.monotonic(), 0
        self.step, self.standing = "", ""

    def show(self, event: dict[str, Any]) -> None:
        kind = event.get("event")
        if kind == "step":
            self.step = bar(event["step"], event["done"])
        elif kind == "progress":
            self.step = bar(f"round {event['saved_round'] + 1}", event["progress"])
        elif kind == "publishing":
            self.step = bar("publishing", event["progress"])
        elif kind == "round":
            self.standing = standing(event)
        elif kind in ("paused", "queued", "resumed"):
            self.standing = f"{kind}: {event['reason']}" if "reason" in event else ""
        if kind in ("paused", "queued") or time.monotonic() - self.drawn_at >= REDRAW_SECONDS:
            self.draw(f"{self.step}  {self.standing}")

    def draw(self, line: str) -> None:
        if self.is_shown:
            print(f"\r{line:<{self.width}}", end="" if line else "\r", file=sys.stderr, flush=True)
            self.drawn_at, self.width = time.monotonic(), len(line)

    def clear(self) -> None:
        if self.width:
            self.draw("")


def bar(step: str, done: float) -> str:
    full = round(BAR_WIDTH * done)
    return f"{step} {'━' * full}{'─' * (BAR_WIDTH - full)} {done:4.0%}"


def standing(report: dict[str, Any]) -> str:
    if (gap := report.get("written_gap", report.get("gap"))) is not None:
        return f"gap {gap:.3%}"
    return next((f"{key} {report[key]:.6g}" for key in ("objective", "log_z_bound") if report.get(key) is not None), "")
