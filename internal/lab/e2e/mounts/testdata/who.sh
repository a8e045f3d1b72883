# Needs: root python3
# 'realmfs who' names the last writer of the contents.
uid_of() { realmfs who "$1" --json | python3 -c 'import json, sys; w = json.load(sys.stdin); print(w["host"], w["uid"], repr(w["take"]))'; }
host=$(hostname)
chmod 777 "$A"
echo approved >"$A/frame"
chmod 666 "$A/frame"
mkdir "$A/.snap/approved"
as 1501 sh -c 'echo wrong >"$0"' "$B/frame"
is "$host 1501 ''" uid_of "$A/frame"
is "$host 0 ''" uid_of "$B/.snap/approved/frame"

# Names and attributes are not contents.
mv "$A/frame" "$A/moved"
chmod 664 "$A/moved"
touch "$A/moved"
is "$host 1501 ''" uid_of "$B/moved"
chmod 666 "$A/moved"

as 1502 truncate -s 3 "$A/moved"
is "$host 1502 ''" uid_of "$B/moved"
python3 -c 'import mmap, os, sys
os.setuid(1503)
f = open(sys.argv[1], "r+b")
m = mmap.mmap(f.fileno(), 0)
m[0] = 33
m.flush()' "$A/moved"
is "$host 1503 ''" uid_of "$B/moved"

mkdir "$A/.snap/mapped"
realmfs snapshot rollback "$A" approved --yes
is "$host 0 ''" uid_of "$B/frame"
realmfs snapshot rollback "$A" mapped --yes
is "$host 1503 ''" uid_of "$B/moved"

fails 'no such file' realmfs who "$A/absent"
mkdir "$A/dir"
fails 'not a regular file' realmfs who "$A/dir"
fails 'not a directory in a realmfs mount' realmfs who /etc/passwd
