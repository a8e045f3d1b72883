"""The clients of the black-box check. Each is a process that records its calls, with their answers, in a file of its own.

    load.py DIR KIND NUMBER
"""
import concurrent.futures
import contextlib
import glob
import itertools
import json
import os
import random
import subprocess
import sys
import time
import zlib

import task

DIR, KIND, NUMBER = sys.argv[1], sys.argv[2], int(sys.argv[3])
FARM = json.load(open(DIR + "/farm.json"))
ME, MOUNTS, now = f"{KIND}{NUMBER}", range(FARM["mounts"]), time.monotonic
FRESH, TASK = FARM["mounts"], [sys.executable, "-S", "-B", task.__file__]
rng, log = random.Random(f"{FARM['seed']} {ME}"), open(f"{DIR}/record/{ME}.jsonl", "w", buffering=1)
SMALL = [f"{d}/f{k}" for d in "abc" for k in range(3)]
LARGE = [f"{d}/f{k}" for d, count in (("a", 300), ("b", 40), ("c", 3)) for k in range(count)]
ASKED = "a/f1"  # Every reader looks it up first.
FRAMES = 1, 2, 3


class Failed(Exception):
    """A call has failed, and is in the record."""


@contextlib.contextmanager
def recorded(kind, mount, **entry):
    entry.update(kind=kind, mount=mount, start=now())
    try:
        yield entry
    except OSError as error:
        entry["error"] = str(error)
        raise Failed from error
    finally:
        log.write(json.dumps(entry | dict(end=now())) + "\n")


def running():
    return not os.path.exists(DIR + "/stop")


def top(mount):
    return f"{DIR}/mnt/{mount}/w"


def start(mount, *words):
    """Starts a command of the release that the mount runs."""
    pipe = subprocess.PIPE
    return subprocess.Popen([f"{DIR}/bin/mount.{mount}", *map(str, words)], stdin=pipe, stdout=pipe, stderr=pipe, text=True, cwd="/")


def finish(process, may_exit=(0,)):
    out, said = process.communicate("\n")
    if process.returncode not in may_exit or process.returncode and not out:
        raise OSError(f"{' '.join(process.args[1:4])}: status {process.returncode}: {said[-600:]}")
    return out


def command(mount, *words, may_exit=(0,)):
    return finish(start(mount, *words), may_exit)


class Mount:
    def __init__(self, mount):
        self.top, self.open = top(mount), {}

    def __call__(self, call, path, to="", tag="", flags=0, offset=0, size=0):
        full = f"{self.top}/{path}"
        if call == "open":
            self.open[path] = os.open(full, flags, 0o644)
        elif call == "write":
            if os.pwrite(self.open[path], filling(tag, size), offset) != size:
                raise OSError("a short write")
        elif call == "truncate":
            os.ftruncate(self.open[path], size)
        elif call == "sync":
            os.fsync(self.open[path])
        elif call == "close":
            os.close(self.open.pop(path))
        elif call == "rename":
            os.rename(full, f"{self.top}/{to}")
        elif call == "walk":
            return task.read_tree(full)
        else:
            dict(mkdir=os.mkdir, unlink=os.unlink)[call](full)

    def end(self):
        for fd in self.open.values():
            with contextlib.suppress(OSError):
                os.close(fd)


class Library:
    """It shares a mount's network, and so its cuts."""

    def __init__(self, mount):
        self.process = subprocess.Popen([*FARM["networks"][mount], *FARM["library"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def __call__(self, call, path, to="", **more):
        self.process.stdin.write(json.dumps(dict(call=call, path="/w/" + path, to="/w/" + to, **more)) + "\n")
        answer = json.loads(self.process.stdout.readline() or '{"error": "the library has exited"}')
        if "error" in answer:
            raise OSError(answer["error"])
        return answer

    def end(self):
        self.process.kill()
        self.process.wait()


def filling(tag, size):
    return (tag.encode() * (size // len(tag) + 1))[:size]


class Tree:
    """A directory with one writer. Each step records what it makes of the files, and up to which step it confirms."""

    def __init__(self, client, mount, name, names):
        self.client, self.mount, self.name, self.names = client, mount, name, names
        self.files, self.open, self.steps = {}, {}, 0  # An open file has the number of its last unconfirmed write.

    def step(self, call, path, changes, confirms=0, **more):
        self.steps += 1
        sums = {name: data if data is None else (len(data), zlib.crc32(data)) for name, data in changes.items()}
        self.files = {name: data for name, data in (self.files | changes).items() if data is not None}
        with recorded("step", self.mount, tree=self.name, call=call, path=path, changes=sums, confirms=self.steps if confirms is True else confirms):
            self.client(call, f"{self.name}/{path}", **more)

    def begin(self, path):
        is_new, empties = path not in self.files, rng.random() < 0.4
        self.step("open", path, {path: b""} if is_new or empties else {}, is_new, flags=os.O_WRONLY | os.O_CREAT | os.O_TRUNC * empties)
        self.open[path] = 0

    def write(self, path, most):
        old, tag = self.files[path], f"[{self.name} {self.steps}]"
        offset, size = rng.choice([0, min(len(old), most), rng.randrange(most)]), rng.randint(1, most)
        self.step("write", path, {path: old[:offset].ljust(offset, b"\0") + filling(tag, size) + old[offset + size:]}, tag=tag, offset=offset, size=size)
        self.open[path] = self.steps

    def close(self, path):
        self.step("close", path, {}, self.open.pop(path))

    def save_last(self):
        self.begin("last")
        self.write("last", 400_000)
        self.close("last")

    def show(self):
        """Has another client take a snapshot straight after a confirmation."""
        other, name = rng.choice([m for m in MOUNTS if m != self.mount]), f"other-{self.steps}"
        with contextlib.suppress(Failed):
            with recorded("moment", other, tree=self.name, name=name):
                os.mkdir(f"{top(other)}/{self.name}/.snap/{name}")
            read_snapshot(other, self.name, name, ".snap")

    def populate(self):
        for name in "", "a", "b", "c":
            self.step("mkdir", name, {}, True)
        for path in self.names[::1 if self.names is LARGE else 2]:
            self.begin(path)
            self.write(path, 200)
            self.close(path)
        with open(f"{DIR}/trees/.{ME}", "w") as f:
            f.write(self.name)
        os.rename(f.name, f"{DIR}/trees/{ME}")

    def change(self):
        path, other, dice = rng.choice(list(self.open) if len(self.open) > 2 else self.names), rng.choice(self.names), rng.random()
        if path not in self.open:
            if path in self.files and dice < 0.1:
                self.step("unlink", path, {path: None}, True)
            elif path in self.files and dice < 0.25 and other != path and other not in self.open:
                self.step("rename", path, {path: None, other: self.files[path]}, True, to=f"{self.name}/{other}")
            else:
                self.begin(path)
        elif dice < 0.55:
            self.write(path, 200 if self.names is LARGE else rng.choice([200] * 4 + [9000] * 4 + [400_000, 400_000, 1_500_000]))
            if dice < 0.05 and self.names is SMALL:
                self.close(path) if dice < 0.025 else self.step("sync", path, {}, self.open[path])
                self.show()
        elif dice < 0.62:
            size = rng.randint(0, len(self.files[path]) + 100)
            self.step("truncate", path, {path: self.files[path][:size].ljust(size, b"\0")}, size=size)
        elif dice < 0.7:
            self.step("sync", path, {}, self.open[path])
        elif dice < 0.98:
            self.close(path)
        else:  # A snapshot holds the unconfirmed writes of the client that asks.
            name = f"own-{self.steps}-{rng.getrandbits(32)}"
            with recorded("moment", self.mount, tree=self.name, name=name, at_least=self.steps):
                self.client("mkdir", f"{self.name}/.snap/{name}")
            with recorded("reading", self.mount, tree=self.name, name=name, way=KIND) as entry:
                entry.update(self.client("walk", f"{self.name}/.snap/{name}"))


def save(make_client, names, pause):
    """After an error the tree is left as it is, since nobody knows which of its last steps have taken effect."""
    mount = NUMBER % len(MOUNTS)
    for count in itertools.takewhile(lambda _: running(), itertools.count()):
        tree = Tree(make_client(mount), mount, f"{ME}-{count}", names)
        try:
            tree.populate()
            while running() and (make_client is Mount or rng.random() > 0.01):
                tree.change()
                time.sleep(rng.uniform(0, pause))
            tree.save_last()  # A program of the library is killed straight afterwards.
        except Failed:
            time.sleep(0.5)
        tree.client.end()


def some_tree(pattern):
    while not (found := glob.glob(f"{DIR}/trees/{pattern}")) and running():
        time.sleep(0.2)
    if not found:
        raise Failed
    return open(rng.choice(sorted(found))).read()


def some_names(tree):
    return [ASKED] + (rng.sample(LARGE, 20) + ["a/none"] if tree.startswith("publisher") else rng.sample(SMALL, 3))


def read_snapshot(mount, tree, name, way):
    with recorded("reading", mount, tree=tree, name=name, way=way) as entry:
        path = f"{top(mount)}/{tree}"
        if way == ".snap":
            entry.update(task.read_tree(f"{path}/.snap/{name}", some_names(tree)))
        else:
            entry.update(json.loads(command(mount, "pin", f"{path}@{name}", "--", *TASK, "read", path, *some_names(tree))))


def review(pattern):
    """Takes snapshots and pins of trees that are being written, and reads them on other mounts."""
    kept, library, home = [], None, NUMBER % len(MOUNTS)
    for count in itertools.takewhile(lambda _: running(), itertools.count()):
        with contextlib.suppress(Failed):
            time.sleep(0.1)
            tree, name, dice = some_tree(pattern), f"{ME}-{count}", rng.random()
            first, second = rng.sample(MOUNTS, 2)
            if dice < 0.1:
                try:
                    with recorded("reading", home, tree=tree, way="library's pin") as entry:
                        entry.update((library := library or Library(home))("pin", tree))
                except Failed:
                    library = library.end()
            elif dice < 0.4:
                with recorded("reading", first, tree=tree, way="pin") as entry:
                    path = f"{top(first)}/{tree}"
                    entry.update(json.loads(command(first, "pin", path, "--", *TASK, "read", path, *some_names(tree))))
            elif dice < 0.55 and kept:
                read_snapshot(first, *rng.choice(kept), "named pin")
            else:
                with recorded("moment", first, tree=tree, name=name):
                    os.mkdir(f"{top(first)}/{tree}/.snap/{name}")
                read_snapshot(first if dice > 0.8 else second, tree, name, "named pin" if dice > 0.65 else ".snap")
                if dice > 0.8:
                    delete_under_a_task(first, second, tree, name)
                else:
                    kept.append((tree, name))
    if library:
        library.end()


def delete_under_a_task(first, second, tree, name):
    """The stores and the caches have the snapshot's listings from the first mount's task. The second has read none."""
    path = f"{top(second)}/{tree}"
    waiting = start(second, "pin", f"{path}@{name}", "--", *TASK, "wait", f"{path}/{ASKED}")
    try:
        is_ready = waiting.stdout.readline()
        with recorded("deletion", first, tree=tree, name=name):
            os.rmdir(f"{top(first)}/{tree}/.snap/{name}")
        with recorded("late reading", second, tree=tree, name=name) as entry:
            if not is_ready:
                finish(waiting)
            entry.update(answer=waiting.communicate("\n")[0].strip(), status=waiting.returncode)
    finally:
        if waiting.returncode is None:
            waiting.communicate("\n")


def take_mounts():
    """Those that run a release with takes."""
    return [m for m in MOUNTS if os.readlink(f"{DIR}/bin/mount.{m}") == FARM["program"]]


def read_frames(path):
    return {frame: [task.read_frame(f"{path}/render/{output % frame}") for output in task.OUTPUTS] for frame in FRAMES}


def run_task(shot, tree, take, frame, manner, mount, name):
    with recorded("task", mount, shot=shot, tree=tree, take=take, frame=frame, manner=manner, name=name) as entry:
        path = f"{top(mount)}/{shot}"
        process = start(mount, "pin", "--take", f"{path}@{take}", "--frames", frame, "--", *TASK, "render", f"{top(mount)}/{tree}", path, take, frame, name, manner)
        out, said = process.communicate("")
        entry.update(json.loads(out or "{}"), status=process.returncode, said=said[-600:])


def meddle(shot, frame, manner, mount, delay=0):
    time.sleep(delay)
    frames = [frame, frame % len(FRAMES) + 1][:1 + (manner == "swap")]
    with contextlib.suppress(Failed), recorded("meddling", mount, shot=shot, frames=frames, manner=manner), contextlib.suppress(FileNotFoundError):
        output = rng.choice(task.OUTPUTS)
        path = f"{top(mount)}/{shot}/render/{output % frame}"
        if manner == "swap":
            os.rename(path, f"{top(mount)}/{shot}/render/{output % frames[1]}")
            return
        was = os.stat(path)
        with open(path, "r+b", buffering=0) as f:
            f.write(task.frame_bytes(path, "t1", frame, "outsider") if manner == "overwrite" else b"!")
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))


def look(mount, shot, take, snapshot=None, **more):
    """Records the verdict on a take between two readings of its frames, and returns the frames to requeue."""
    with recorded("verdict", mount, shot=shot, take=take, snapshot=snapshot, **more) as entry:
        path = f"{top(mount)}/{shot}" + (f"/.snap/{snapshot}" if snapshot else "")
        entry["frames"] = read_frames(path)
        status = json.loads(command(mount, "take", "status", path, take, "--json", may_exit=(0, 1)))
        ranges = [part.replace("x", "-").split("-") for part in status["requeue"].split(",") if part]
        requeue = [f for r in ranges for f in range(int(r[0]), int(r[:2][-1]) + 1, int(r[2]) if len(r) > 2 else 1)]
        entry.update(safe=status["safe"], requeue=requeue, problems=status["problems"], again=read_frames(path))
        if snapshot:
            entry["who"] = json.loads(command(mount, "who", f"{path}/render/{task.OUTPUTS[0] % 2}", "--json"))
    return requeue


def direct(shot, names, pool):
    """Plays a render manager for one take and its fix, with tasks that fail, duplicates, and people who meddle."""
    def anywhere():
        return rng.choice(take_mounts())

    def do(kind, *words, **more):
        with recorded(kind, mount := anywhere(), shot=shot, **more):
            command(mount, *(w.replace("MOUNT", top(mount)) for w in words))

    def conclude(take):
        do("wait", "take", "wait", here, take, "--timeout", "100s", take=take)
        look(anywhere(), shot, take, take)

    tree, here = some_tree("[sl]*"), "MOUNT/" + shot
    with recorded("mkdir", mount := anywhere()):
        os.mkdir(f"{top(mount)}/{shot}")
    try:
        do("begin", "take", "begin", here, "t1", "--frames", "1-3", "--input", "MOUNT/" + tree, "--output", "render/beauty.####.png", "--output", "render/depth.####.txt", tree=tree)
    except Failed:
        time.sleep(1)
        with recorded("remains", mount := anywhere(), shot=shot) as entry:
            entry["names"] = os.listdir(f"{top(mount)}/{shot}")
        raise
    requeue = FRAMES
    for wave in range(8):
        jobs, is_rough = [], wave < 2
        for frame in requeue:
            for _ in range(1 + (is_rough and rng.random() < 0.3)):
                manner = rng.choice(["good", "rename", "slow"] + ["skip", "skip", "fail", "die", "refused"] * is_rough)
                jobs.append(pool.submit(run_task, shot, tree, "t1", frame, manner, anywhere(), next(names)))
        if is_rough:
            jobs.append(pool.submit(meddle, shot, rng.choice(FRAMES), rng.choice(["overwrite", "patch", "swap"]), rng.choice(MOUNTS), rng.uniform(0, 1)))
        for job in jobs:
            job.result()
        if not (requeue := look(anywhere(), shot, "t1")):
            break
    else:
        return
    conclude("t1")
    meddle(shot, rng.choice(FRAMES), rng.choice(["overwrite", "patch", "swap"]), rng.choice(MOUNTS))
    look(anywhere(), shot, "t1")
    do("rollback", "snapshot", "rollback", here, "t1", "--yes")
    look(anywhere(), shot, "t1", must_be_safe=True)
    do("fix", "take", "begin", here, "t2", "--fixes", "t1", "--frames", "2")
    if rng.random() < 0.3:
        do("cancel", "take", "cancel", here, "t2")
        return run_task(shot, tree, "t2", 2, "cancelled", anywhere(), next(names))
    run_task(shot, tree, "t2", 2, "good", anywhere(), next(names))
    if not look(anywhere(), shot, "t2"):
        conclude("t2")


def manage():
    names = map(f"{ME}-{{}}".format, itertools.count())
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        while running():
            with contextlib.suppress(Failed):
                time.sleep(0.3)
                if take_mounts():
                    direct("shots/" + next(names), names, pool)


def audit():
    """Reads everything that is left through a mount that has read nothing yet."""
    for tree in sorted(set(os.listdir(top(FRESH))) - {"shots"})[NUMBER::FARM["auditors"]]:
        with contextlib.suppress(Failed):
            with recorded("reading", FRESH, tree=tree, way="live") as entry:
                entry.update(task.read_tree(f"{top(FRESH)}/{tree}"), snapshots=os.listdir(f"{top(FRESH)}/{tree}/.snap"))
            for name in entry["snapshots"]:
                read_snapshot(FRESH, tree, name, "named pin" if tree.startswith("publisher") else ".snap")
    for shot in sorted(os.listdir(top(FRESH) + "/shots"))[NUMBER::FARM["auditors"]]:
        with contextlib.suppress(Failed):
            with recorded("takes", FRESH, shot="shots/" + shot) as entry:
                entry["snapshots"] = [name for name in os.listdir(f"{top(FRESH)}/shots/{shot}/.snap") if name in ("t1", "t2")]
            for name in entry["snapshots"]:
                look(FRESH, "shots/" + shot, name, name)


dict(saver=lambda: save(Mount, SMALL, 0.03), library=lambda: save(Library, SMALL, 0.03), publisher=lambda: save(Mount, LARGE, 0.5),
     reviewer=lambda: review("[sl]*"), launcher=lambda: review("publisher*"), manager=manage, auditor=audit)[KIND]()
