"""cases.py MOUNT: exits with 10 if the quota was wrong. It starts no program while a file is open, since that would commit it."""

import errno
import os
import subprocess
import sys

MIB: int = 1 << 20
CONTROL: bool = bool(os.environ.get("CONTROL"))


def new_shot(name: str) -> None:
    """Go to a directory that has `shot`, with a quota of 10 MiB, and `library`, with none."""
    for below in "shot", "library":
        os.makedirs(f"{sys.argv[1]}/{name}/{below}")
    os.chdir(f"{sys.argv[1]}/{name}")
    subprocess.run(["realmfs", "quota", "set", "shot", "--bytes", "10M"], check=True, capture_output=True)


def fill(how: str) -> int:
    """Bring a plate into the shot while a cache is open, or as the control before. Then write the cache until that is refused."""
    with open("library/plate", "wb") as plate:
        plate.write(b"p" * 9 * MIB)
    bring = os.link if how == "link" else os.rename
    if CONTROL:
        bring("library/plate", "shot/plate")
    cache = os.open("shot/cache", os.O_WRONLY | os.O_CREAT)
    os.write(cache, b"c" * 65536)
    if not CONTROL:
        bring("library/plate", "shot/plate")
    try:
        for _ in range(400):
            os.write(cache, b"c" * 65536)
    except OSError as error:
        assert error.errno == errno.EDQUOT
    os.close(cache)
    return sum(os.path.getsize(f"shot/{name}") for name in os.listdir("shot"))


worst: int = 0
for number, how in enumerate(["link", "rename"] * 4):
    new_shot(str(number))
    used = fill(how)
    print(f"{how}: {used / MIB} MiB of 10")
    worst = max(worst, used)
sys.exit(10 if worst > 10 * MIB else 0)
