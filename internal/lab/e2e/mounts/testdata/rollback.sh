mkdir "$A/shot" "$A/other"
sample "$A/shot"
mkdir "$A/shot/render"
for i in $(seq 1001 1020); do echo "take 1, $i" >"$A/shot/render/beauty.$i.exr"; done
realmfs snapshot create "$A/shot" approved >/dev/null
describe "$A/shot" >approved
is 'No changes.' realmfs snapshot diff "$A/shot" approved

for i in $(seq 1005 1030); do echo "take 2, $i" >"$B/shot/render/beauty.$i.exr"; done
rm "$B/shot/empty"
mv "$B/shot/a/b/2" "$B/shot/two"
mv "$B/shot/d" "$B/other/d"
chmod 700 "$B/shot/a"
changes="changed   a/
renamed   a/b/2 -> two
removed   d/
removed   d/hard
removed   d/harder
removed   d/pipe
removed   d/soft
removed   empty
changed   render/beauty.1005-1020.exr  (16 frames)
added     render/beauty.1021-1030.exr  (10 frames)
10 added, 17 changed, 6 removed, 1 renamed."
is "$changes" realmfs snapshot diff "$A/shot" approved
realmfs snapshot create "$A/shot" later >/dev/null
describe "$B/shot" >later
is "$changes" realmfs snapshot diff "$B/shot" approved later
is 10 grep -c '"removed"' <(realmfs snapshot diff "$B/shot/render" later approved --json)
is $'changed   beauty.1005.exr\n1 changed.' realmfs snapshot diff "$A/shot/render/beauty.1005.exr" approved

# What is refused changes nothing.
fails 'remove    render/beauty.1021-1030.exr' realmfs snapshot rollback "$A/shot" approved </dev/null
fails 'no snapshot of that name' realmfs snapshot rollback "$A/shot" nonesuch --yes
fails 'no snapshot of that name' realmfs snapshot diff "$A/shot" approved nonesuch
fails 'did not exist then' realmfs snapshot rollback "$A/shot/two" approved --yes
fails 'give the live one' realmfs snapshot rollback "$A/shot/.snap/later" approved --yes
fails 'not a directory in a realmfs mount' realmfs snapshot rollback "$T" approved --yes
fails 'destination exists' realmfs snapshot clone "$A/shot" approved "$A/other"
fails 'another mount' realmfs snapshot clone "$A/shot" approved "$B/clone"
fails 'no such file' realmfs snapshot clone "$A/shot" approved "$A/nowhere/clone"
mkdir "$A/shot/new" "$A/shot/new/.snap/own"
fails '"new", which has snapshots' realmfs snapshot rollback "$A/shot" approved --yes
rmdir "$A/shot/new/.snap/own" "$A/shot/new"
is $'approved\nlater' ls "$A/shot/.snap"
diff later <(describe "$B/shot")

# A writer gets an error, and the mount that rolls back sees the result at once.
exec 3>>"$B/shot/render/beauty.1005.exr"
test -e "$A/shot/two"
undo=$(echo y | realmfs snapshot rollback "$A/shot" approved 2>/dev/null | tail -1)
test ! -e "$A/shot/two"
fails 'Stale file handle' bash -c 'echo more >&3'
exec 3>&-
is 'take 1, 1005' cat "$B/shot/render/beauty.1005.exr"
is 4 grep -c . <(ls "$B/other/d")
# The links that were moved out with d are still links of a/b/1, which has not changed.
diff <(sed -E 's/^(\.\/(a\/b\/1|d\/hard.*) .*) [0-9]+ $/\1/' approved) <(describe "$A/shot" | sed -E 's/^(\.\/(a\/b\/1|d\/hard.*) .*) [0-9]+ $/\1/')
is 'No changes.' realmfs snapshot diff "$A/shot" approved
eval "$undo --yes" >/dev/null
diff later <(describe "$A/shot")

# One file, one that is gone, and a subdirectory.
realmfs snapshot rollback "$A/shot/render/beauty.1006.exr" approved --yes --json | grep '"undo"'
is $'take 1, 1006\ntake 2, 1007' cat "$B"/shot/render/beauty.100[67].exr
(cd "$A/shot" && realmfs snapshot rollback empty approved --yes >/dev/null)
test -f "$B/shot/empty"
(cd "$A/shot/render" && realmfs snapshot rollback . approved --yes >/dev/null && is 20 grep -c . <(ls))
test -f "$B/shot/two"

# A clone outlives its snapshot, and goes its own way.
realmfs snapshot clone "$A/shot" approved "$A/clone" >/dev/null
realmfs snapshot clone "$A/shot/render/beauty.1007.exr" later "$A/frame.exr" >/dev/null
for name in "$A"/shot/.snap/*; do rmdir "$name"; done
rm -r "$A/shot"
diff approved <(describe "$B/clone")
echo more >>"$B/frame.exr"
is $'take 2, 1007\nmore' cat "$A/frame.exr"
