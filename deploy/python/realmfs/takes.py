"""`realmfs take`. Frames are ranges as text, such as "1001-1096" or "1,5,10-20"."""

from __future__ import annotations

import pathlib
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from ._command import Path, judge, run


@dataclass(frozen=True)
class Problem:
    """Frames of one output that do not count, and why."""

    output: str
    take: str
    step: str
    frames: str
    fault: str


@dataclass(frozen=True)
class Status:
    """It is true only if the take is safe to review."""

    name: str
    frames: str
    safe: bool
    void: str | None  # Why it can never be safe.
    files: int
    accepted: int
    requeue: str
    problems: list[Problem]
    snapshot: pathlib.Path | None
    outdated: str | None = None  # Why some frames are. Those take a fix with new inputs.

    def __bool__(self) -> bool:
        return self.safe

    @classmethod
    def from_json(cls, report: Any) -> Status:
        problems = [Problem(p["output"], p["take"], p["step"], p["frames"], p["fault"]) for p in report["problems"] or []]
        snapshot = pathlib.Path(report["snapshot"]) if "snapshot" in report else None
        return cls(report["name"], report["frames"], report["safe"], report.get("void"),
                   report["files"], report["accepted"], report["requeue"], problems, snapshot, report.get("outdated"))


def begin(shot: Path, name: str, frames: str, *, outputs: Sequence[str] = (), inputs: Sequence[Path] = (),
          fixes: str | None = None, job: str | None = None) -> None:
    """Declare a take, and pin its inputs. Its tasks run under `realmfs pin --take`."""
    run("take begin", shot, name, frames=frames, output=outputs, input=inputs, fixes=fixes, job=job)


def status(shot: Path, name: str) -> Status:
    """Tell whether a take is safe in the live tree, and which frames to requeue."""
    return Status.from_json(judge("take status", shot, name)[0])


def wait(shot: Path, name: str, timeout: timedelta | None = None) -> Status:
    """Wait for a take's snapshot. Raise NotReady if none comes, or if the take is not safe in it."""
    return Status.from_json(run("take wait", shot, name, timeout=timeout))


def accept(shot: Path, name: str, frames: str, *, step: str | None = None, by_hand: bool = False) -> int:
    """Accept frames that no task has, and return how many more files count."""
    return int(run("take accept", shot, name, frames=frames, step=step, by_hand=by_hand)["accepted"])


def cancel(shot: Path, name: str) -> None:
    """End a take for good."""
    run("take cancel", shot, name)
