# These frames are in a format whose contents are not checked.
# await_closes waits for word of the last one.
await_closes() {
  local said
  said=$(realmfs snapshot create . look 2>&1)
  rmdir .snap/look
  [[ $said != *'still being written'* ]] || await_closes
}
mkdir -p "$A/shot/render"
cd "$A/shot"
for n in 1001 1002 1003 1006 1009; do echo pixels >render/beauty.$n.tga; done
echo scene >comp_v001.nk
echo scene >comp_v003.nk
: >render/beauty.1007.tga
await_closes
# The shell closes a duplicate after each echo, which gives up the lease and leaves a mark.
exec 3>render/beauty.1008.tga 4>render.log
echo half >&3
fails 'being written 1008' realmfs snapshot frames . "$(mkdir .snap/now && echo now)"
echo more >&3
mkdir "$B/shot/.snap/at-once"
fails 'being written 1008' realmfs snapshot frames . at-once
taken=1
until [[ $(realmfs snapshot create "$B/shot" s$taken 2>&1) == *'missing 1004-1005; empty 1007; still being written 1008' ]]; do
  ((++taken < 50))
  sleep 0.2
done
exec 3>&- 4>&-
fails 'render/beauty.####.tga  1001-1009?  7       missing 1004-1005; empty 1007; still being written 1008' realmfs snapshot frames . s$taken
fails 'render.log was being written too' realmfs snapshot frames . s$taken
fails '"ready": false' realmfs snapshot frames "$B/shot/render" s$taken --json
fails 'no snapshot of that name' realmfs snapshot frames . none

for n in 1004 1005 1007 1008; do echo pixels >render/beauty.$n.tga; done
await_closes
is "Created .snap/done" realmfs snapshot create . done 2>&1
fails '"verdict": "unchecked"' realmfs snapshot frames . done --range 1001-1009 --json
fails 'its format cannot be checked' realmfs snapshot create . dailies --when-complete --range 1001-1009
