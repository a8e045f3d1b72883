"""`realmfs snapshot`. No function asks before it deletes or rolls back."""

from __future__ import annotations

import pathlib
from collections.abc import Sequence
from dataclasses import dataclass, fields
from datetime import datetime, timedelta
from typing import Any, Literal

from . import takes
from ._command import Error, Path, judge, parse_time, run

Ranges = list[range]


@dataclass(frozen=True)
class Snapshot:
    name: str
    path: pathlib.Path
    sequence: int
    created: datetime
    uid: int
    inherited: bool  # It was taken of an ancestor.
    held: bool
    scheduled: bool

    @classmethod
    def from_json(cls, report: Any) -> Snapshot:
        return cls(report["name"], pathlib.Path(report["path"]), report["sequence"], parse_time(report["created"]),
                   report["uid"], report["inherited"], report["held"], report["scheduled"])


@dataclass(frozen=True)
class Change:
    kind: Literal["added", "changed", "removed", "renamed"]
    path: str
    renamed_from: str | None
    is_directory: bool


@dataclass(frozen=True)
class FrameSequence:
    """One pass, such as render/beauty.####.exr, and its frames with each fault."""

    path: str
    missing: Ranges
    empty: Ranges
    open: Ranges
    abandoned: Ranges
    damaged: Ranges
    links: Ranges
    unwritten: Ranges
    odd: Ranges
    old: Ranges
    rewritten: Ranges

    @classmethod
    def from_json(cls, report: Any) -> FrameSequence:
        faults = [report[field.name] or [] for field in fields(cls)[1:]]
        return cls(report["path"], *([range(first, last + 1) for first, last in runs] for runs in faults))


@dataclass(frozen=True)
class Verdict:
    """It is true only if the snapshot is complete, or safe to review."""

    ready: bool
    reason: str  # Empty if it is ready.
    sequences: list[FrameSequence]  # Empty if takes decide.
    takes: list[takes.Status]

    def __bool__(self) -> bool:
        return self.ready


def create(directory: Path, name: str, *, flush: timedelta | None = None) -> Snapshot:
    """Take a snapshot at once."""
    return Snapshot.from_json(run("snapshot create", directory, name, flush=flush))


def create_when_complete(directory: Path, name: str, *, timeout: timedelta | None = None, frames: str | None = None,
                         since: str | None = None, mixed: bool = False, ignore: Sequence[str] = (), trust: Sequence[str] = ()) -> Snapshot:
    """Take a snapshot once every frame is there and whole. Raise NotReady at the timeout, or if waiting cannot help."""
    if timeout is not None and timeout < timedelta(microseconds=1):  # The command takes 0 for no limit.
        raise Error("the timeout must be more than 0")
    return Snapshot.from_json(run("snapshot create", directory, name, when_complete=True, timeout=timeout,
                                  range=frames, since=since, mixed=mixed, ignore=ignore, trust=trust))


def check(directory: Path, name: str, *, frames: str | None = None,
          since: str | None = None, mixed: bool = False, ignore: Sequence[str] = (), trust: Sequence[str] = ()) -> Verdict:
    """Judge a snapshot's frames, as `realmfs snapshot frames` does."""
    report, reason = judge("snapshot frames", directory, name, range=frames, since=since, mixed=mixed, ignore=ignore, trust=trust)
    sequences = [FrameSequence.from_json(sequence) for sequence in report.get("sequences") or []]
    return Verdict(report["ready"], reason, sequences, [takes.Status.from_json(take) for take in report.get("takes") or []])


def of(directory: Path) -> list[Snapshot]:
    """List the snapshots that hold a directory, oldest first."""
    return [Snapshot.from_json(report) for report in run("snapshot list", directory)]


def diff(directory: Path, older: str, newer: str | None = None) -> list[Change]:
    """Compare a snapshot with another, or with the live tree."""
    names = [older] if newer is None else [older, newer]
    return [Change(c["kind"], c["path"], c.get("from"), c["directory"]) for c in run("snapshot diff", directory, *names)]


def hold(directory: Path, name: str) -> None:
    """Protect a snapshot from deletion."""
    run("snapshot hold", directory, name)


def release(directory: Path, name: str) -> None:
    """Take the hold off a snapshot."""
    run("snapshot release", directory, name)


def delete(directory: Path, name: str) -> None:
    """Delete a snapshot."""
    run("snapshot delete", directory, name, yes=True)


def rollback(directory: Path, name: str) -> Snapshot:
    """Put a directory back to a snapshot, and return the snapshot that undoes that."""
    return Snapshot.from_json(run("snapshot rollback", directory, name, yes=True)["undo"])


def clone(directory: Path, name: str, destination: Path) -> None:
    """Make a new directory with a snapshot's contents."""
    run("snapshot clone", directory, name, destination)
