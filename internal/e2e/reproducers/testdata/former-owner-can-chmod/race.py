"""One mount gives a directory away. On another, which keeps looking at it, the former owner then calls chmod."""
import multiprocessing, os, sys, time

here, there = sys.argv[1:]


def look():
    while True:
        os.stat(there)


for _ in range(3):
    multiprocessing.get_context("fork").Process(target=look, daemon=True).start()
end = time.monotonic() + 10
while time.monotonic() < end:
    os.chown(here, 1001, 0)
    os.stat(there)
    os.chown(here, 1002, 0)
    os.seteuid(1001)
    try:
        os.chmod(there, 0o755)
    except PermissionError:
        continue
    finally:
        os.seteuid(0)
    sys.exit(10)
