"""A pipeline's night with the module realmfs: pipeline.py SHOT ASSETS."""

import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timedelta, timezone
from pathlib import Path

import realmfs
from realmfs import snapshots, takes

shot, assets = map(Path, sys.argv[1:])
look = assets / "look.png"


@contextmanager
def raises(kind: type[Exception], text: str) -> Iterator[None]:
    try:
        yield
    except kind as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"no {kind.__name__} with {text!r}")


def render(take: str, frame: int) -> None:
    subprocess.run(["realmfs", "pin", f"--take={shot}@{take}", f"--frames={frame}", "--", "cp", look, shot / f"b.{frame}.png"], check=True)


def check_takes() -> None:
    takes.begin(shot, "t1", "1-3", outputs=["b.#.png"], inputs=[assets])
    render("t1", 1)
    status = takes.status(shot, "t1")
    assert not status and (status.requeue, status.accepted, status.problems[0].frames) == ("2-3", 1, "2-3"), status
    with raises(realmfs.NotReady, "no snapshot after"):
        takes.wait(shot, "t1", timedelta(microseconds=10))
    with raises(realmfs.Error, "no such take"):
        takes.status(shot, "t11")
    render("t1", 2)
    shutil.copy(look, shot / "b.3.png")
    assert takes.accept(shot, "t1", "3", by_hand=True) == 1
    assert takes.wait(shot, "t1").snapshot == shot / ".snap/t1"
    verdict = snapshots.check(shot, "t1")
    assert verdict and not verdict.reason and verdict.takes[0].name == "t1", verdict
    writer = realmfs.who(shot / ".snap/t1/b.1.png")
    assert (writer.host, writer.uid, writer.take, writer.accepted_for) == (socket.gethostname(), 0, "t1", "t1"), writer
    assert realmfs.who(shot / "b.3.png").take is None
    takes.begin(shot, "t2", "2", fixes="t1")
    takes.cancel(shot, "t2")
    with raises(realmfs.NotReady, "cancelled"):
        takes.wait(shot, "t2")


# Its names pass for flags, or mean something to a shell.
def check_snapshots() -> None:
    os.chdir(shot.parent)
    plain, name = Path("-a b;$x"), "--yes é"
    plain.mkdir()
    began = datetime.now(timezone.utc)
    with raises(realmfs.NotReady, "range is unknown"):
        snapshots.create_when_complete(plain, name, timeout=timedelta(minutes=1))
    with raises(realmfs.Error, "more than 0"):
        snapshots.create_when_complete(plain, name, frames="1-4", timeout=timedelta(0))
    shutil.copy(look, plain / "p.1.png")
    shutil.copy(look, plain / "p.4.png")
    snapshots.delete(plain, snapshots.create_when_complete(plain, "closed", frames="1,4").name)  # Word of a close takes a moment.
    first = snapshots.create(plain, name)
    assert first.path.is_dir() and began <= first.created <= datetime.now(timezone.utc), first
    verdict = snapshots.check(plain, name, frames="1-4")
    assert not verdict and "missing" in verdict.reason and verdict.sequences[0].missing == [range(2, 4)], verdict
    with raises(realmfs.Error, "cannot check"):
        snapshots.check(plain, "misspelt")
    (plain / "p.4.png").rename(plain / "notes")
    assert snapshots.diff(plain, name) == [snapshots.Change("renamed", "notes", "p.4.png", False)]
    undo = snapshots.rollback(plain, name)
    assert snapshots.diff(plain, name) == [] and len(snapshots.diff(plain, name, undo.name)) == 1
    snapshots.clone(plain, name, "-copy")
    assert sorted(os.listdir("-copy")) == ["p.1.png", "p.4.png"]
    snapshots.hold(plain, name)
    with raises(realmfs.Error, "held"):
        snapshots.delete(plain, name)
    snapshots.release(plain, name)
    snapshots.delete(plain, name)
    assert snapshots.of(plain) == [undo]
    assert snapshots.create_when_complete(plain, "done", frames="1", mixed=True).name == "done"


check_takes()
check_snapshots()
os.environ["PATH"] = ""
with raises(realmfs.Error, "cannot run realmfs"):
    realmfs.who(look)
