# Needs: oiiotool
oiiotool --pattern noise 320x180 4 -d half -o "$T/frame.exr"
render() { for n in $(seq "$2" "$3"); do cp "$T/frame.exr" "render/$1.$n.exr"; done; }
# take DIR NAME waits for word of the last close.
take() {
  local said
  said=$(realmfs snapshot create "$@" 2>&1)
  [[ $said != *'still being written'* ]] || { rmdir "$1/.snap/$2"; take "$@"; }
}
mkdir -p "$A/shot/render"
cd "$A/shot"

# Eleven of 24 frames, one of them cut short, beside a pass that is complete.
render beauty 1001 1011
render depth 1001 1024
truncate -s -1 render/beauty.1011.exr
take . early
fails 'beauty.####.exr  1001-1024?  11      missing 1012-1024; cut short or damaged 1011' realmfs snapshot frames "$B/shot" early
fails 'damaged 1011' realmfs snapshot frames "$B/shot" early --range 1001-1011
realmfs snapshot frames "$B/shot" early --range 1001-1010 | grep -x 'Complete.'
fails 'not a frame range' realmfs snapshot frames . early --range 9-1
fails 'range is unknown' realmfs snapshot create . dailies --when-complete

render beauty 1011 1024 # From here on, frame 1011 has been written again.
take . undeclared
fails 'range is unknown' realmfs snapshot frames . undeclared
fails 'missing 1025' realmfs snapshot frames . undeclared --range 1001-1025

# A snapshot keeps the range, also for a subdirectory that has since been moved.
is '. must have frames 1001-1024.' realmfs snapshot range . 1001-1024
is "$B/shot/render must have frames 1001-1024." realmfs snapshot range "$B/shot/render"
take . declared
take render inner
realmfs snapshot frames "$B/shot/render" inner --mixed
realmfs snapshot range . 1001-1030
realmfs snapshot frames "$B/shot" declared --mixed
realmfs snapshot frames "$B/shot/render" declared --mixed
fails 'range is unknown' realmfs snapshot frames . undeclared
fails 'missing 1025-1030' realmfs snapshot frames "$B/shot/render" inner
mv render "$A/moved"
realmfs snapshot frames "$A/moved" declared --mixed
mv "$A/moved" render
fails 'not a frame range' realmfs snapshot range . 1001..1024
fails 'not a directory in a realmfs mount' realmfs snapshot range "$T" 1-2

fails 'of that name already' realmfs snapshot create . early --when-complete
fails 'go with --when-complete' realmfs snapshot create . x --timeout 1s
mkdir textures
mkfifo textures/wood.1001.exr
take . textured
fails 'textures/wood.####.exr  1001   1       empty 1001; not a regular file 1001' realmfs snapshot frames . textured --range 1001
realmfs snapshot range textures ignore
realmfs snapshot create "$B/shot" dailies --when-complete --range 1001-1024 --mixed
ln -s "$A" elsewhere
take . linked
fails 'elsewhere: a symbolic link that leads out of the tree' realmfs snapshot frames . linked --range 1001-1024
ln -sfn render elsewhere
realmfs snapshot create . linked-within --when-complete --range 1001-1024 --mixed
is '. has no frame range.' realmfs snapshot range . inherit
