"""workstation.py CLUSTER SESSION STORE_PID..."""

import os
import signal
import struct
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from smb2 import CREATE, WRITE, Share


def signal_stores(number: int) -> None:
    for store in sys.argv[3:]:
        os.kill(int(store), number)


alice, bob = Share(), Share()
alice.socket.settimeout(40)
bob.socket.settimeout(40)
scene, notes = alice.open("scene", WRITE, CREATE), bob.open("notes", WRITE, CREATE)
bob.write(notes, b"confirmed")
signal_stores(signal.SIGSTOP)
calls: dict[str, Future[object]] = {}
with ThreadPoolExecutor() as pool:
    calls["a write that was under way"] = pool.submit(alice.write, scene, b"x" * 30000)
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        subprocess.run(["nsenter", "-t", os.environ["OUTSIDE"], "-n", "realmfs", "clients", "fence", sys.argv[2], "--dir", sys.argv[1]],
                       check=True, capture_output=True)
    signal_stores(signal.SIGCONT)
    time.sleep(3)
    calls["a later flush of a file that was open"] = pool.submit(bob.call, 7, struct.pack("<HHI", 24, 0, 0) + notes)
for what, call in calls.items():
    print(f"{what}: {call.exception()!r}")
fresh = Share()
fresh.write(fresh.open("other", WRITE, CREATE), b"the gateway works")
sys.exit(10 if any(isinstance(call.exception(), TimeoutError) for call in calls.values()) else 0)
