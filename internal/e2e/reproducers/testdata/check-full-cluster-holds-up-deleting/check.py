"""Fills a cluster, keeps some garbage coming, and deletes a file while a write to a mapped one waits for room."""
import errno
import mmap
import os
import sys
import threading
import time

a, b, c = sys.argv[1:]
MIB = 1 << 20


def refused(call):
    try:
        call()
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return True
    return False


def save(name, size):
    with open(name, "wb", buffering=0) as file:
        file.write(os.urandom(size))


def make_garbage():
    for i in range(SCRAPS):
        os.unlink(f"{c}/scrap{i}")
        time.sleep(0.02)


SCRAPS = 1000
for i in range(SCRAPS):
    save(f"{c}/scrap{i}", 1)
save(f"{a}/victim", 1)
save(f"{a}/mapped", MIB)
fd = os.open(f"{a}/mapped", os.O_RDWR)
pages = mmap.mmap(fd, MIB)
pages[0] = 1
pages.flush()
if not any(refused(lambda: save(f"{b}/frame{i}", MIB)) for i in range(200)):
    sys.exit("the cluster did not fill up")

threading.Thread(target=make_garbage, daemon=True).start()
time.sleep(2)  # The first mount's allowance ends.
threading.Thread(target=refused, args=[lambda: os.pwrite(fd, bytes(MIB // 2), 0)], daemon=True).start()
time.sleep(0.5)
pages[MIB - 1] = 2
began = time.monotonic()
os.unlink(f"{a}/victim")
took = time.monotonic() - began
print(f"the deletion took {took:.1f} s", flush=True)
os._exit(3 if took > 5 else 0)
