#!/usr/bin/env python3
"""Tries the likeliest ways to make a take wrongly safe, with no faults, on a cluster that it starts in DIR.

    directed.py REALMFS DIR
"""
import ctypes
import itertools
import mmap
import os
import signal
import subprocess
import sys
import tempfile

REALMFS, DIR = map(os.path.realpath, sys.argv[1:3])
MOUNTS, FRAME = [DIR + "/mnt/0", DIR + "/mnt/1"], "/out/f.1.txt"
PAUSES = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(fd, b"good " * 4000), os.fsync(fd)
print(flush=True), sys.stdin.readline()
os.pwrite(fd, b"g", 0), os.close(fd)"""
results, libc = [], ctypes.CDLL(None)


def succeeds(*words):
    return subprocess.run([REALMFS, *words], capture_output=True, cwd="/").returncode == 0


def expect(promise, what, holds):
    results.append(holds)
    if not holds:
        print(f"VIOLATION of {promise}: {what}", flush=True)


def new_shot(step=""):
    """Returns its path on each mount."""
    shot = tempfile.mkdtemp(dir=MOUNTS[0])
    assert succeeds("take", "begin", shot, "t", "--frames", "1", "--output", step + "out/f.#.txt")
    return shot, shot.replace(*MOUNTS)


def task(shot, script, *flags):
    return succeeds("pin", "--take", shot + "@t", "--frames", "1", *flags, "--", "sh", "-c", script, "sh", shot + FRAME)


def is_safe(shot):
    return succeeds("take", "status", shot, "t")


def safe_shot():
    shot = new_shot()
    assert task(shot[0], 'yes good | head -c 20000 > "$1"') and is_safe(shot[1])
    return shot


def store(fd):
    with mmap.mmap(fd, 4096) as pages:
        pages[5:9] = b"EVIL"
        pages.flush()


def allocate(fd, mode, length):
    assert libc.fallocate(fd, mode, ctypes.c_long(4096), ctypes.c_long(length)) == 0


def send(fd):
    with open(sys.executable, "rb") as source:
        os.sendfile(fd, source.fileno(), 0, 100)


def outsiders():
    """Writes to files in other shards make the outsider's commit cross shards."""
    edits = dict(write=lambda fd: os.pwrite(fd, b"EVIL", 5), append=lambda fd: os.pwritev(fd, [b"EVIL"], 0, os.RWF_APPEND), mapping=store,
                 punch=lambda fd: allocate(fd, 3, 4096), allocation=lambda fd: allocate(fd, 0, 30000), sendfile=send,
                 growth=lambda fd: os.ftruncate(fd, 30000), truncation=lambda fd: os.ftruncate(fd, 100))
    elsewhere = [os.open(tempfile.mkdtemp(dir=MOUNTS[0]) + "/f", os.O_WRONLY | os.O_CREAT) for _ in range(4)]

    def meddle(path, edit, others):
        fd = os.open(path, os.O_RDWR)
        for is_last in False, False, True:
            for other in others:
                os.write(other, b"x")
            if not is_last:
                edit(fd)
        os.fsync(fd)
        return fd

    for (how, edit), (mount, others) in itertools.product(edits.items(), [(0, []), (0, elsewhere), (1, [])]):
        what, shot = f"an outsider's {how} on mount {mount}, beside {len(others)} other files", safe_shot()
        fd = meddle(shot[mount] + FRAME, edit, others)
        expect("TK1", what, not any(map(is_safe, shot)))
        os.close(fd)
        shot = new_shot()
        paused = subprocess.Popen([REALMFS, "pin", "--take", shot[0] + "@t", "--frames", "1", "--", sys.executable, "-S", "-c", PAUSES, shot[0] + FRAME],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd="/")
        assert paused.stdout.readline()
        fd = meddle(shot[mount] + FRAME, edit, others)
        paused.communicate(b"\n")
        os.close(fd)
        expect("TK2", what + ", in the middle of a task", paused.returncode != 0 and not is_safe(shot[1]))
    for other in elsewhere:
        os.close(other)


def names_and_attributes():
    harmless = ["chmod 600 $F", "touch $F", "mv $F $F.x; mv $F.x $F"]
    harmful = ["cp -a $F $F.x; mv $F.x $F", "ln $F $F.x; echo x >> $F.x; rm $F.x", "mv $F $F.x; ln -s $F.x $F", "rm $F",
               "cp -a $S/.snap/t/out/f.1.txt $F", "mv $S/out $S/other; ln -s other $S/out"]
    for script in harmless + harmful:
        here, there = safe_shot()
        subprocess.run(["sh", "-ec", script], env=dict(os.environ, S=there, F=there + FRAME), check=True)
        expect("TK1", script, is_safe(here) == (script in harmless))
        expect("TK5", script, is_safe(here + "/.snap/t"))


def copies():
    here, there = safe_shot()
    for how, words in dict(clone=[REALMFS, "snapshot", "clone", here, "t"], sync=[REALMFS, "sync", here], cp=["cp", "-a", here]).items():
        subprocess.run([*words, here + how], capture_output=True, check=True)
        expect("TK7", how, is_safe(there + how) == (how != "cp"))
        with open(there + how + FRAME, "a") as f:
            f.write("x")
        expect("TK7", f"a change after {how}", not is_safe(here + how) and is_safe(here))


def old_frames():
    here, there = new_shot()
    for script in "true", 'touch "$1"', 'echo new >> "$1"', 'cat "$1" > "$1.x"; mv "$1.x" "$1"':
        with open(there + FRAME, "w") as f:
            f.write("old")
        expect("TK10", script, not task(here, script) and not is_safe(there))
    with open(there + FRAME, "w") as f:
        f.write("old")
    expect("TK2", "by hand", succeeds("take", "accept", here, "t", "--frames", "1", "--by-hand") and is_safe(there))


def declarations():
    here, there = new_shot("denoise=")
    expect("TK2", "before the last step", task(here, 'echo a > "$1"') and not is_safe(there))
    expect("TK2", "a step that writes nothing", not task(there, "true", "--step", "denoise"))
    expect("TK6", "the last step", task(there, 'x=$(cat "$1"); echo $x b > "$1"', "--step", "denoise") and is_safe(here))
    here, there = new_shot()
    expect("TK3", "a replaced take", succeeds("take", "begin", there, "u", "--frames", "1", "--output", "out/f.#.txt") and not task(here, 'echo a > "$1"'))
    empty = tempfile.mkdtemp(dir=MOUNTS[0])
    expect("TK9", "a missing input", not succeeds("take", "begin", empty, "t", "--frames", "1", "--output", "a/b/f.#.txt", "--input", empty + "/none") and not os.listdir(empty))


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    assert succeeds("up", "--dir", DIR, "--detach")
    for check in outsiders, names_and_attributes, copies, old_frames, declarations:
        check()
finally:
    succeeds("down", "--dir", DIR)
print("PASS" if all(results) else "FAIL", sum(results), "of", len(results))
sys.exit(not all(results))
