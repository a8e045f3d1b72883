"""What runs under `realmfs pin`: a reader of a tree, or a renderer. Each prints one line of JSON at its end.

    task.py read TREE [NAME...]         looks the names up, and then reads the whole tree
    task.py wait FILE                   says "ready", waits for a line, and looks the file up
    task.py render TREE SHOT TAKE FRAME ID MANNER
"""
import errno
import json
import os
import re
import struct
import sys
import time
import zlib

OUTPUTS = "beauty.%04d.png", "depth.%04d.txt"


def read_tree(top, names=()):
    found = dict(began=time.monotonic(), files={}, attributes={}, lookups={})
    for name in names:
        try:
            found["lookups"][name] = os.stat(f"{top}/{name}").st_size
        except FileNotFoundError:
            found["lookups"][name] = None
    dirs = [""]
    for below in dirs:
        for entry in os.scandir(f"{top}/{below}"):
            if entry.is_dir():
                dirs.append(below + entry.name + "/")
                continue
            with open(entry.path, "rb", buffering=0) as f:
                data, s = f.readall(), os.fstat(f.fileno())
            found["files"][below + entry.name] = len(data), zlib.crc32(data)
            found["attributes"][below + entry.name] = s.st_size, s.st_mode, s.st_nlink, s.st_mtime_ns
    found["attributes"] = zlib.crc32(json.dumps(found["attributes"], sort_keys=True).encode())
    return found


def frame_bytes(name, take, frame, task):
    """Every part of a frame says who wrote it. realmfs can tell whether the PNG is whole, but not the text."""
    text = f"<{take} {frame} {task:>16}>".encode() * 3000
    if name.endswith(".txt"):
        return text
    chunks = (b"IHDR", struct.pack(">IIBBBBB", 1, 1, 8, 0, 0, 0, 0)), (b"tEXt", b"by\0" + text), (b"IDAT", zlib.compress(b"\0\0")), (b"IEND", b"")
    return b"\x89PNG\r\n\x1a\n" + b"".join(struct.pack(">I", len(d)) + kind + d + struct.pack(">I", zlib.crc32(kind + d)) for kind, d in chunks)


def read_frame(path):
    """Returns the take, the frame and the task of a whole frame, or else what is wrong."""
    try:
        with open(path, "rb") as f:
            data = f.read()
    except FileNotFoundError:
        return "missing"
    match = re.search(rb"<(\w+) (\d+) +([\w-]+)>", data)
    author = match and [match[1].decode(), int(match[2]), match[3].decode()]
    return author if author and data == frame_bytes(path, *author) else f"damaged: {len(data)} bytes, checksum {zlib.crc32(data)}"


def render(tree, shot, take, frame, task, manner):
    found = read_tree(tree) | dict(kept=[])
    if manner == "refused":
        try:
            os.listdir(os.path.dirname(shot))
        except PermissionError:
            pass
    for output in OUTPUTS:
        path = f"{shot}/render/{output % int(frame)}"
        if manner == "skip" and path.endswith(".png") and (author := read_frame(path))[:2] == [take, int(frame)]:
            found["kept"].append(author[2])
            continue
        data, target = frame_bytes(path, take, frame, task), f"{path}.{task}" if manner == "rename" else path
        with open(target, "wb", buffering=0) as f:
            f.write(data[:40000])
            if manner == "die" and path.endswith(".txt"):
                os.kill(os.getpid(), 9)
            time.sleep(0.2 * (manner == "slow"))
            f.write(data[40000:])
        if target != path:
            os.rename(target, path)
    if manner == "fail":
        sys.exit(1)
    return found


def look_up_late(path):
    print("ready", flush=True)
    sys.stdin.readline()
    try:
        return os.stat(path).st_size
    except OSError as error:
        return errno.errorcode[error.errno]


if __name__ == "__main__":
    print(json.dumps(dict(read=lambda top, *names: read_tree(top, names), wait=look_up_late, render=render)[sys.argv[1]](*sys.argv[2:])))
