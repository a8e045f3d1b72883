"""Snapshots and takes of realmfs. Each function runs the command `realmfs`, which must be on the PATH."""

from . import snapshots, takes
from ._command import Error, NotReady
from .writers import Writer, who

__all__ = ["Error", "NotReady", "Writer", "snapshots", "takes", "who"]
