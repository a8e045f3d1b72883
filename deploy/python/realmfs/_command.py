"""Runs the command, and reads its JSON."""

from __future__ import annotations

import json
import os
import re
import subprocess
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta
from typing import Any, Union

Path = Union[str, "os.PathLike[str]"]
Flag = Union[None, bool, Path, timedelta, Sequence[Path]]

_VERDICT = 1


class Error(Exception):
    """The command failed, as for a misspelt name. That says nothing about the frames."""


class NotReady(Exception):
    """The frames that were awaited are not complete, or their take is not safe."""


def judge(command: str, *arguments: Path, **flags: Flag) -> tuple[Any, str]:
    """Return the command's report, and the reason if its verdict is no."""
    words = ["realmfs", *command.split(), "--json"]
    for name, value in flags.items():
        words += _spell("--" + name.replace("_", "-"), value)
    try:
        done = subprocess.run([*words, "--", *arguments], stdin=subprocess.DEVNULL, capture_output=True, check=False)
    except OSError as error:
        raise Error(f"cannot run realmfs: {error}") from error
    reason = done.stderr.decode(errors="replace").strip()
    if done.returncode not in (0, _VERDICT) or not done.stdout:
        raise Error(reason or f"realmfs ended with the status {done.returncode}")
    return json.loads(done.stdout), reason if done.returncode else ""


def run(command: str, *arguments: Path, **flags: Flag) -> Any:
    """Return the command's report, or raise NotReady if its verdict is no."""
    report, reason = judge(command, *arguments, **flags)
    if reason:
        raise NotReady(reason)
    return report


def _spell(flag: str, value: Flag) -> Iterable[str]:
    if value is None or isinstance(value, bool):
        return [flag] if value else []
    if isinstance(value, timedelta):
        return [f"{flag}={value.total_seconds():f}s"]
    values = [value] if isinstance(value, (str, os.PathLike)) else value
    return [f"{flag}={os.fspath(one)}" for one in values]


def parse_time(text: str) -> datetime:
    """Read a time of the reports. They have up to nine decimals, and strptime takes six."""
    text = re.sub(r"(\.\d{6})\d+", r"\1", text)
    return datetime.strptime(text, "%Y-%m-%dT%H:%M:%S.%f%z" if "." in text else "%Y-%m-%dT%H:%M:%S%z")
