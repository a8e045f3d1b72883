"""list.py FOLDER SKIP COMMAND...: counts the frames in a listing, and runs a command after its first answer."""

import subprocess
import sys

from smb2 import Refused, Share

share = Share()
folder = share.open(sys.argv[1])
names: list[str] = share.next_names(folder)
if not sys.argv[2]:
    subprocess.run(sys.argv[3:], check=True, capture_output=True)
try:
    while more := share.next_names(folder):
        names += more
    print(len({name for name in names if name.startswith("beauty")}))
except Refused:
    print("error")
