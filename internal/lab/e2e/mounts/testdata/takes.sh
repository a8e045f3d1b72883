# Needs: oiiotool
# oiiotool renames a temporary file over each frame, and cp writes it in place.
render() { oiiotool --threads 1 --frames "$2" --pattern noise:seed=$RANDOM "${3:-64x36}" 4 -d half --compression none -o "render/$1.#.exr"; }
copy() { for n in $(seq "$2" "$3"); do cp "$T/frame.exr" "render/$1.$n.exr"; done; }
await() { realmfs snapshot create "$B/shot" "$@" --when-complete --timeout 1m; }
# judged FAULT [FLAG...] waits until a snapshot has that fault, since word of a close takes a moment.
judged() {
  local report tries=0
  until [[ ${report-} == *"$1"* ]]; do
    ((++tries < 300)) || { echo "$report"; false; }
    mkdir .snap/look
    if report=$(realmfs snapshot frames "$B/shot" look "${@:2}" 2>&1); then echo "$report"; false; fi
    rmdir .snap/look
    sleep 0.1
  done
}
mkdir -p "$A/shot/render"
cd "$A/shot"
is '. must have frames -5--1,1-9x2.' realmfs snapshot range . '-5 - -1, 1-9 by 2'
realmfs snapshot range . 1001-1006
render beauty 1001-1006
cp render/beauty.1001.exr "$T/frame.exr"
copy depth 1001 1006
await take1

render beauty 1001-1002
judged 'written again 1001-1002'
fails "written again 1001-1002); realmfs cannot tell a retry from another take" await early
fails 'still waiting for' realmfs snapshot create . early --when-complete --since take1 --timeout 1s
await mended --mixed
judged 'too old 1003-1006' --mixed --since take1
fails 'neither one of its snapshots nor a time' realmfs snapshot frames . mended --since take9
render beauty 1003-1006
copy depth 1001 1006
await take2 --since take1
touch render/beauty.1001.exr
await touched --since take1
judged 'too old 1001-1006' --since "$(date -d tomorrow +%F)"

rm render/depth.*
judged 'render/depth.####.exr: has been emptied' --mixed
is '. ignores depth.*.' realmfs snapshot ignore . 'depth.*'
await without-depth --since take1
realmfs snapshot rollback . take1 --yes
await restored

render beauty 1003 32x18
judged 'different size or channels 1003' --mixed
truncate -s -100 render/depth.1002.exr
truncate -s +100 render/depth.1002.exr
judged 'partly never written 1002' --mixed

# With no snapshot of the first take, the files themselves tell.
mv "$A/shot" "$A/old"
since=--since=@$(date +%s.%N)
mkdir -p "$A/shot/render"
cd "$A/shot"
realmfs snapshot range . 1001-1004
render beauty 1001-1004
copy depth 1001 1004
await expired "$since"
rmdir .snap/expired
render beauty 1003-1004
copy depth 1001 1001
judged 'written again 1003-1004' --ignore 'depth.*' "$since"
judged 'written again 1001' --ignore 'beauty.*' "$since"
