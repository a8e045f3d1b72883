#!/usr/bin/env python3
"""Checks saves, the Go library, takes and pinned listings under faults, through the interfaces that users have.

Each node has a network namespace, and each server an ext4 in memory, whose unsynced writes a kill drops.
It needs root, Go, nftables, iproute2 and loop devices. DIR keeps the record and the logs. docs/torture.md has more.
"""
import argparse
import collections
import contextlib
import fcntl
import itertools
import json
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
import judge  # noqa: E402

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--dir", required=True, help="a new directory")
parser.add_argument("--program", required=True, help="the realmfs to check")
parser.add_argument("--old-release", help="start with this program, and upgrade half way")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=60, help="for how long new rounds of faults begin")
parser.add_argument("--stores", type=int, default=6, help="from 10 on, mounts read through proxies")
parser.add_argument("--faults", default="meta,store,cache,mount,blackout,meta,store,rot,kill-mount,remount", help="a deck, which may also have a fence")
parser.add_argument("--tls", action="store_true")
parser.add_argument("--read-leases", action="store_true")
o = parser.parse_args()
HERE, DIR, NEW, now = os.path.dirname(os.path.realpath(__file__)), os.path.realpath(o.dir), os.path.realpath(o.program), time.monotonic
if os.getpid() != 1:  # Whatever the run starts or mounts ends with these namespaces.
    os.makedirs(DIR)
    subprocess.run(["go", "build", "-o", DIR + "/library", "."], cwd=HERE + "/library", check=True)
    os.execvp("unshare", ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])

METAS, STORES, CACHES = ([f"{kind}.{k}" for k in range(count)] for kind, count in (("meta", 3), ("store", o.stores), ("cache", 2)))
MOUNTS, FRESH = [f"mount.{k}" for k in range(4)], "mount.4"
DISKS = METAS + STORES + CACHES
NODES = DISKS + MOUNTS + [FRESH]
ip = {node: f"10.77.{k + 1}.2" for k, node in enumerate(NODES)}
ADDRESSES = ",".join(ip[n] + ":7100" for n in METAS)
CLIENTS = dict(saver=4, library=2, publisher=1, reviewer=1, launcher=2, manager=2)
AUDITORS, PATIENCE = 4, 120
rng, lock = random.Random(o.seed), threading.Lock()
networks, processes, faults, cuts, problems = {}, {}, [], collections.Counter(), []


class Broken(Exception):
    """The run cannot go on. The arguments are a promise and the reason."""


def sh(*words, **more):
    done = subprocess.run(words, capture_output=True, text=True, **more)
    if done.returncode:
        raise Broken("a command", f"{words}: {done.stdout[-1500:]} {done.stderr}")
    return done.stdout


def credential(name):
    return ["--credential", f"{DIR}/tls/{name}.pem"] if o.tls else ["--insecure"] * (name in ("server", "cache"))


def admin(*words):
    return subprocess.run([NEW, *words, "--metas", ADDRESSES, *credential("administrator")], capture_output=True, text=True, timeout=PATIENCE)


def point(node):
    return f"{DIR}/mnt/{node[6:]}"


def install(node, program):
    os.symlink(os.path.realpath(program), DIR + "/bin/new")
    os.rename(DIR + "/bin/new", f"{DIR}/bin/{node}")


def start(node):
    kind, number = node.split(".")
    if kind == "mount":  # 1 and 2 are at a site, and 2 and 3 have a cache on disk.
        words = [point(node), "--keep-trying", "--connect-timeout", "1s", *credential("supervisor")] + ["--read-leases"] * o.read_leases
        words += ["--site-cache", ",".join(ip[n] + ":7100" for n in CACHES)] * (number in "12") + ["--cache-dir", f"{DIR}/data/local/{node}"] * (number in "23")
    else:
        words = ["--data", f"{DIR}/data/{node}", "--listen", ip[node] + ":7100", *(["--size", "100M", *credential("cache")] if kind == "cache" else credential("server"))]
    with open(f"{DIR}/log/{node}.log", "a") as log:
        processes[node] = subprocess.Popen([*networks[node], os.readlink(f"{DIR}/bin/{node}"), kind, "--metas", ADDRESSES, *words], stdout=log, stderr=log)
    while kind == "mount" and f" {point(node)} " not in open("/proc/self/mounts").read() and processes[node].poll() is None:
        time.sleep(0.05)


def attach(node):
    """A new device, since a task's namespace may still have the dead file system."""
    with lock:
        device = sh("losetup", "--find", "--show", f"{DIR}/data/images/{node}").strip()
    sh("mount", "-o", "discard", device, f"{DIR}/data/{node}")
    sh("losetup", "--detach", device)  # That takes effect when it is unmounted.


def set_up():
    for line in reversed(open("/proc/self/mounts").readlines()):  # This namespace's copies would keep other people's busy.
        if line.split()[2].startswith("fuse.") or line.startswith("/dev/loop"):
            subprocess.run(["umount", "-l", "-c", "-i", line.split()[1]], stderr=subprocess.DEVNULL)
    for name in "bin", "log", "data", "record", "trees":
        os.mkdir(f"{DIR}/{name}")
    sh("mount", "-t", "tmpfs", "-o", "size=6G,mode=755", "none", DIR + "/data")
    sh("ip", "link", "set", "lo", "up")
    with open("/proc/sys/net/ipv4/ip_forward", "w") as f:  # Of this namespace alone.
        f.write("1")
    for k, node in enumerate(NODES, 1):
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        networks[node] = ["nsenter", f"--net=/proc/{holder}/ns/net"]
        sh("ip", "-batch", "-", input=f"link add v{k} type veth peer name eth0 netns {holder}\naddr add 10.77.{k}.1/24 dev v{k}\nlink set v{k} up\n")
        sh(*networks[node], "ip", "-batch", "-", input=f"link set lo up\naddr add {ip[node]}/24 dev eth0\nlink set eth0 up\nroute add default via 10.77.{k}.1\n")
        install(node, o.old_release or NEW)
    for name in "images", "local", *DISKS:
        os.mkdir(f"{DIR}/data/{name}")
    for node in DISKS:
        sh("mkfs.ext4", "-q", "-J", "size=16", f"{DIR}/data/images/{node}", "2G")
        attach(node)
    for node in MOUNTS + [FRESH]:
        os.makedirs(point(node))
        os.symlink("w", point(node) + "/w")  # So every call fails while nothing is mounted there.
    if o.tls:
        sh(o.old_release or NEW, "init", DIR + "/tls")
        for role in "supervisor", "cache":
            sh(os.path.realpath(o.old_release or NEW), "credential", "issue", role, "--role", role, "--authority", "authority.pem", cwd=DIR + "/tls")
    open(DIR + "/data/meta.0/FOUND", "w").close()
    for node in METAS + STORES:
        start(node)
    await_health()
    for node in CACHES + MOUNTS:
        start(node)
    os.makedirs(point(MOUNTS[0]) + "/w/shots")
    with open(DIR + "/farm.json", "w") as f:
        json.dump(dict(seed=o.seed, mounts=len(MOUNTS), auditors=AUDITORS, program=NEW, networks=[networks[n] for n in MOUNTS],
                       library=[DIR + "/library", ADDRESSES, *credential("supervisor")[1:]]), f)


def await_health():
    deadline = now() + PATIENCE
    while True:
        for node, process in processes.items():
            if process.poll() is not None:
                raise Broken("Y4", f"{node} stopped by itself, with status {process.returncode}")
        if (status := json.loads(admin("status", "--json").stdout or "{}")).get("healthy"):
            return status
        if now() > deadline:
            raise Broken("Y5", f"not healthy after two minutes: {status.get('problems')}")
        time.sleep(0.2)


def fsck():
    await_health()
    if (done := admin("fsck")).returncode:
        raise Broken("Y5", "fsck: " + done.stdout[-1500:] + done.stderr)


def change_cuts(links, by):
    with lock:
        cuts.update(dict.fromkeys(links, by))
        drops = "".join(f"ip saddr {ip[a]} ip daddr {ip[b]} drop\n" for (a, b), count in cuts.items() if count)
        sh("nft", "-f", "-", input="table ip f\nflush table ip f\ntable ip f { chain c { type filter hook forward priority 0;\n" + drops + "}\n}\n")


def cut_power(*nodes):
    ext4_shutdown, without_flushing = 0x8004587D, struct.pack("I", 2)
    disks = [n for n in nodes if n in DISKS]
    for node in nodes:
        processes[node].send_signal(signal.SIGSTOP)
    for node in disks:
        fd = os.open(f"{DIR}/data/{node}", os.O_RDONLY)
        assert os.major(os.fstat(fd).st_dev) == 7, "that is no loop device"
        fcntl.ioctl(fd, ext4_shutdown, without_flushing)
        os.close(fd)
    for node in nodes:
        processes[node].kill()
    for node in nodes:
        processes[node].wait()
        sh("umount", "-l", "-c", "-i", f"{DIR}/data/{node}" if node in disks else point(node))
    for node in disks:
        attach(node)


def rot(r):
    """Damages a third of the files in the site caches and the mounts' caches. Returns how many."""
    files = [os.path.join(d, f) for top in CACHES + ["local"] for d, _, names in os.walk(f"{DIR}/data/{top}") for f in names]
    for path in r.sample(files, len(files) // 3):
        with contextlib.suppress(OSError, ValueError, IndexError), open(path, "r+b", buffering=0) as f:
            at, how = r.randrange(os.fstat(f.fileno()).st_size), r.randrange(3)
            if how == 0:
                f.truncate(at)
            elif how == 1:  # A misdirected write: another entry, with its sound checksums.
                f.write(open(r.choice(files), "rb").read())
                f.truncate()
            else:
                os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1]), at)
    return len(files) // 3


@contextlib.contextmanager
def noted(fault, how, nodes):
    record = dict(fault=fault, how=how, nodes=nodes, start=now(), end=float("inf"))
    faults.append(record)
    yield record
    record["end"] = now()
    print(json.dumps(record), flush=True)


def remount(node, program):
    """It excuses nothing, and may refuse."""
    with noted("remount", "remount", []) as record:
        done = subprocess.run([*networks[node], program, "remount", point(node)], capture_output=True, text=True)
        record["said"] = node + ": " + done.stdout + done.stderr
    return done.returncode == 0


def fault(kind, node, may_lose_disk, r):
    seconds, nodes = r.choice([r.uniform(0.05, 0.7), r.uniform(0.5, 3), r.uniform(2, 6)]), [node]
    how = r.choice(["pause", "cut"] + ["kill"] * 2 * (node in DISKS))
    if kind == "remount":
        return remount(node, os.readlink(f"{DIR}/bin/{node}"))
    elif kind == "blackout":
        how, nodes, seconds = "kill", DISKS + r.sample(MOUNTS, r.choice([0, 1, 4])), r.uniform(0, 1)
    elif kind == "kill-mount":
        how, seconds = "kill", 0.2
    elif kind == "rot":  # Those who have the files in memory start again.
        how, nodes, seconds = "kill", CACHES + MOUNTS[2:], 0
    elif kind == "fence":
        how, seconds = "cut", 38
    with noted(f"{kind}: {how}", how, nodes) as record:
        if how == "pause":
            processes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            processes[node].send_signal(signal.SIGCONT)
        elif how == "cut":
            whom, way = (METAS, "both") if kind == "fence" else (r.choice([NODES, METAS, METAS, STORES, DISKS if node in MOUNTS else MOUNTS]), r.choice(["both", "both", "out", "in"]))
            links = [(node, n) for n in whom if n != node and way != "in"] + [(n, node) for n in whom if n != node and way != "out"]
            record["detail"] = f"{way}: {' '.join(whom)}"
            change_cuts(links, 1)
            time.sleep(seconds)
            change_cuts(links, -1)
        else:
            for cache in CACHES * (kind == "rot"):
                sh("sync", "-f", f"{DIR}/data/{cache}")
            cut_power(*nodes)
            if kind == "rot":
                record["files"] = rot(r)
            elif may_lose_disk and r.random() < 0.5:
                record["fault"] += " and wipe"
                sh("find", f"{DIR}/data/{node}", "-mindepth", "1", "-delete")
            time.sleep(seconds)
            for n in nodes:
                start(n)


def deal():
    """Yields rounds of up to three faults. The whole deck is played before any fault comes again."""
    while True:
        deck = o.faults.split(",")
        rng.shuffle(deck)
        for is_alone, kinds in itertools.groupby(deck, lambda kind: kind in ("blackout", "rot", "remount")):
            kinds, size = list(kinds), 1 if is_alone else 3
            yield from (kinds[k:k + size] for k in range(0, len(kinds), size))


def play(rounds, seconds):
    """In a round, one meta and one store may lose their disks."""
    deadline = now() + seconds
    while now() < deadline:
        leaders, busy, threads = [METAS[ADDRESSES.split(",").index(g["leader"])] for g in await_health()["groups"]], set(), []
        for kind in filter(None, next(rounds)):
            among = dict(meta=leaders, store=STORES, cache=CACHES).get(kind, MOUNTS)
            if (node := rng.choice(among)) not in busy:
                may_lose_disk = kind in ("meta", "store", "cache") and not any(n.startswith(kind) for n in busy)
                busy.add(node)
                threads.append(threading.Timer(rng.uniform(0, 1), fault, (kind, node, may_lose_disk, random.Random(rng.random()))))
        for step, thread in itertools.product((threading.Thread.start, threading.Thread.join), threads):
            step(thread)
        await_health()
        time.sleep(rng.uniform(1, 3))


def upgrade(rounds):
    """Faults come in each state: the old release, a mixture at the old level, old mounts at the new level, and the new release."""
    def replace(*nodes):
        for node in nodes:
            await_health()
            if node in MOUNTS:
                if not any(remount(node, NEW) for _ in range(3)):  # Its message says to try again.
                    raise Broken("O33", f"{node} refused its new program three times")
                install(node, NEW)
                continue
            with noted("restart", "restart", [node]):
                processes[node].terminate()
                processes[node].wait()
                install(node, NEW)
                start(node)
        await_health()

    def finish(*flags):
        with noted("finish", "finish", []):
            if (done := admin("upgrade", "finish", *flags)).returncode:
                raise Broken("U1", done.stderr)

    play(rounds, o.seconds / 8)
    replace(*STORES[::2], METAS[0], CACHES[0], *MOUNTS[:2])
    play(rounds, o.seconds / 8)
    fsck()  # It compares the metas of the two releases.
    replace(*STORES[1::2], *METAS[1:])
    finish()
    play(rounds, o.seconds * 3 / 8)
    replace(CACHES[1], *MOUNTS[2:])
    finish("--mounts")
    install(FRESH, NEW)
    play(rounds, o.seconds * 3 / 8)


def start_clients(kinds):
    return [subprocess.Popen([sys.executable, "-B", HERE + "/load.py", DIR, kind, str(k)], cwd="/") for kind, count in kinds.items() for k in range(count)]


def await_clients(clients):
    deadline = now() + PATIENCE
    for client in clients:
        try:
            if client.wait(max(0, deadline - now())):
                raise Broken("the check itself", f"{client.args[-2:]} has crashed")
        except subprocess.TimeoutExpired:
            print(sh("ps", "-eo", "pid,stat,wchan:30,etimes,cmd"))
            for process in processes.values():
                process.send_signal(signal.SIGQUIT)  # Each leaves its stacks in its log.
            time.sleep(1)
            raise Broken("Y1", f"{client.args[-2:]} has not ended two minutes after the last fault") from None


def run():
    set_up()
    clients = start_clients(CLIENTS)
    deadline = now() + PATIENCE
    while not os.path.exists(DIR + "/trees/publisher0") and now() < deadline:
        time.sleep(0.2)
    upgrade(deal()) if o.old_release else play(deal(), o.seconds)
    open(DIR + "/stop", "w").close()
    await_clients(clients)
    with noted("the last blackout", "kill", DISKS):
        cut_power(*DISKS)
        for node in DISKS:
            start(node)
    await_health()
    start(FRESH)
    await_clients(start_clients(dict(auditor=AUDITORS)))
    fsck()


threading.excepthook = lambda failure: problems.append(("the check itself", repr(failure.exc_value)))
try:
    run()
except Broken as broken:
    problems.append(broken.args)
finally:
    for process in processes.values():
        process.kill()
with open(DIR + "/faults.json", "w") as f:
    json.dump(faults, f)
for promise, why in problems:
    print(f"VIOLATION of {promise} at {now():.3f}: {why}")
has_failed = judge.report(DIR) or bool(problems)
print("FAIL" if has_failed else "PASS")
sys.exit(has_failed)
