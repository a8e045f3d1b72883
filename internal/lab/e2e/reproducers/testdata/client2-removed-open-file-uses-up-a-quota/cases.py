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


refused: int = 0
for number in range(16):
    new_shot(str(number))
    scratch = os.open("shot/scratch" if CONTROL else "library/scratch", os.O_RDWR | os.O_CREAT)
    os.write(scratch, b"s")
    frame = os.open("shot/frame", os.O_RDWR | os.O_CREAT)
    if not CONTROL:
        os.rename("library/scratch", "shot/scratch")
    os.unlink("shot/scratch")
    try:
        os.ftruncate(scratch, 9 * MIB)
        os.ftruncate(frame, 5 * MIB)
    except OSError as error:
        assert error.errno == errno.EDQUOT
        refused += 1
    os.close(scratch)
    os.close(frame)
print(f"{refused} of 16 were refused")
sys.exit(10 if refused else 0)
