# A copy has the verdict of its original, though the range and what to ignore are declared above that.
# Needs: root
png() { for n in "${@:2}"; do base64 -d >"$1.$n.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; done; }
await() { realmfs snapshot create "$@" --when-complete --timeout 1m; }
cd "$A"
mkdir -p show/shot/render other/delivery
realmfs snapshot range show 1-2
realmfs snapshot ignore show 'ref.*'
realmfs snapshot range other 1-3
png show/shot/render/beauty 1 2
png show/shot/render/ref 1
await show/shot approved
await show whole

for copy in mirrored other/mirrored; do
  mkdir $copy
  realmfs mirror show/shot $copy --once
  realmfs snapshot frames $copy approved
done
realmfs sync show/shot plain
await plain look
realmfs sync show/.snap/whole/shot/render part
await part look
mkdir pinned
(cd pinned && realmfs pin --strict "$A/show/shot" --live "$A/pinned" -- realmfs sync "$A/show/shot" "$A/pinned")

# A change above the shot reaches the copy with the next snapshot.
realmfs snapshot range show 1-3
mkdir show/shot/.snap/longer
realmfs mirror show/shot mirrored --once
fails 'missing 3' realmfs snapshot frames mirrored longer
realmfs snapshot frames mirrored approved

# A delivery does not shorten the range of the shot that it goes to.
realmfs snapshot range show 1-2
realmfs sync show/shot/render other/delivery
is 'other/delivery must have frames 1-3.' realmfs snapshot range other/delivery

for held in {show/shot,mirrored,other/mirrored}/.snap/[a-z]*; do
  realmfs snapshot release "${held%/.snap/*}" "${held##*/}" || true # Only the newest of each mirror is held.
done
