"""`realmfs who`."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime

from ._command import Path, parse_time, run


@dataclass(frozen=True)
class Writer:
    """What is not recorded is None."""

    host: str | None
    uid: int | None
    take: str | None
    modified: datetime
    accepted_for: str | None  # A take's name.


def who(file: Path) -> Writer:
    """Tell which machine, user and take wrote a file last. It may be in a snapshot."""
    report = run("who", file)
    accepted_for = report.get("accepted", {}).get("take")
    return Writer(report["host"] or None, report["uid"], report["take"] or None, parse_time(report["modified"]), accepted_for)
