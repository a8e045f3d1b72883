#!/usr/bin/env bash
# A fixture is the directory of a small cluster with two crews and TLS, as a release left it when it
# was killed under load, with a description of all that it had confirmed. Every later release must open it.
#
#   fixture.sh make  ARCHIVE DIR [clean]  # once for each release; 'clean' stops it, in place of the kill
#   fixture.sh check ARCHIVE DIR [HOW]    # crashes: kill the metas as they upgrade; forced: lose most of their
#                                         # disks first; restored: lose all, and restore the release's backup
#
# It uses the realmfs on the path, and needs root. The cluster's ports are part of its
# data, so it runs in a network namespace of its own. The keys in a fixture protect nothing.
set -euo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
export LC_ALL=C TZ=UTC
archive=$(realpath "$2") dir=$3 variant=${4:-}
top=$dir/mnt/0

up() { realmfs up --dir "$dir" --detach "$@" >/dev/null; }
healthy() { realmfs status --dir "$dir" --wait 2m >"$dir/status" || ! cat "$dir/status"; }
down() { realmfs down --dir "$dir" >/dev/null; }

await() {
  local deadline=$((SECONDS + 120))
  until "$@" &>"$dir/awaited"; do
    ((SECONDS < deadline)) || { echo "waited in vain for: $*" && cat "$dir/awaited" && return 1; }
    sleep 0.05
  done
}

is_gone() { ! grep -qs '^State:.[^ZX]' /proc/"$1"/task/*/status; }

# stop SIGNAL NODE...
stop() {
  local node pid pids=()
  for node in "${@:2}"; do pids+=("$(<"$dir/run/$node.pid")"); done
  kill "-$1" "${pids[@]}"
  for pid in "${pids[@]}"; do await is_gone "$pid"; done
}

# Numbered lines of 1,000 bytes, which keep the archive small.
lines() { seq -f '%999g' "$@"; }

describe_files() (cd "$1" && find . -type f -print0 | sort -z | xargs -0r sha256sum)

describe_tree() (
  describe_files "$1"
  cd "$1"
  find . -printf '%p %y %m %U:%G %n %T@ %l\n' | sort
  find . -print0 | sort -z | xargs -0 getfattr --no-dereference --dump --match=- --encoding=hex
)

describe() {
  local tree
  for tree in shows shows/.snap/{first,second,undo} shows/heron/.snap/approved; do
    echo "$tree"
    describe_tree "$top/$tree"
  done
}

fill() (
  mkdir -p "$top"/shows/{heron/sq12,wren} "$top"/{frames,swap} && cd "$top/shows"
  lines 2700 >heron/sq12/large
  lines 30 >heron/sq12/medium
  echo tiny >heron/sq12/tiny
  truncate -s 5M wren/sparse && echo end >>wren/sparse
  ln heron/sq12/tiny wren/link && ln -s ../heron wren/symlink && mkfifo wren/pipe
  chown 12:34 heron/sq12/medium && setfattr -n user.take -v 3 heron/sq12
  realmfs quota set . --files 777
  realmfs snapshot schedule add "$top/absent-*" --every 24h
  mkdir .snap/{first,deleted} heron/.snap/approved
  realmfs snapshot hold heron approved
  for take in a b; do
    mkdir -p "$top/swap/$take"
    for n in $(seq "${SWAPPED:-3}"); do echo "$take$n" >"$top/swap/$n"; done
    mkdir "$top/swap/.snap/$take"
  done
)

change() (
  cd "$top/shows"
  rm -r wren/* && mkdir .snap/undo && realmfs snapshot rollback . first --yes
  echo patch | dd of=heron/sq12/large bs=1 seek=1500000 conv=notrunc status=none
  rm heron/sq12/medium && mv heron/sq12 wren/
  realmfs snapshot clone heron approved copy
  mkdir .snap/second && rmdir .snap/deleted
  truncate -s 100000 wren/sq12/large
)

# The loads end at their first failure, and note only what has been confirmed.
save_frames() {
  for n in $(seq 1000); do
    lines "$n" $((n + 2)) | dd of="$top/frames/new" conv=fsync status=none && mv "$top"/frames/{new,"$n"} || return 0
    echo "$n" >>"$dir/confirmed/frames"
    sleep 0.02
  done
}

take_snapshots() {
  for n in $(seq 300); do
    mkdir "$top/frames/.snap/$n" && describe_files "$top/frames/.snap/$n" >"$dir/listing" || return 0
    mv "$dir/listing" "$dir/confirmed/snapshot.$n"
    sleep 0.1
  done
}

roll_back() {
  for _ in $(seq 100); do
    realmfs snapshot rollback "$top/swap" a --yes && realmfs snapshot rollback "$top/swap" b --yes || return 0
  done
}

make() {
  up --tls --metas 6 --seats 3 --shards 3 --stores 3 --mounts 1
  mkdir "$dir/confirmed"
  fill
  down # This much is in the stored states, and the rest only in the logs.
  up
  change
  sleep 2 # A directory's times may lag by a second.
  describe >"$dir/confirmed/shows"
  realmfs backup create --dir "$dir" --to "$dir/backup"
  for load in save_frames take_snapshots roll_back; do "$load" &>/dev/null & done
  await test -e "$dir/confirmed/snapshot.2" -a -e "$dir/confirmed/frames"
  cp "$dir"/confirmed/{frames,early-frames}
  await test -e "$dir/confirmed/snapshot.4"
  stop TERM meta.{0,3} # These store their states in the midst of the load, and then fall behind.
  await test -e "$dir/confirmed/snapshot.$(($(find "$dir/confirmed" -name 'snapshot.*' | wc -l) + 3))"
  [[ $variant == clean ]] || stop KILL meta.{1,2,4,5} store.{0..2} mount.0
  down
  wait
  tar -C "$dir" --sparse -cJf "$archive" backup cluster.json confirmed data tls
}

compare() {
  local n listing
  describe | diff "$dir/confirmed/shows" -
  while read -r n; do cmp "$top/frames/$n" <(lines "$n" $((n + 2))); done <"$dir/confirmed/frames"
  for listing in "$dir"/confirmed/snapshot.*; do
    [[ $variant == restored ]] || describe_files "$top/frames/.snap/${listing##*.}" | diff "$listing" -
  done
  [[ $variant == forced ]] || diff -r "$top/swap" "$top/swap/.snap/a" >/dev/null || diff -r "$top/swap" "$top/swap/.snap/b"
  [[ $(realmfs quota get "$top/shows" --json) == *777* && $(realmfs snapshot schedule list "$top") == *absent-* ]]
  [[ ! -e $top/shows/.snap/deleted ]]
  if rmdir "$top/shows/heron/.snap/approved" 2>/dev/null; then echo "a hold is lost" && return 1; fi
  healthy
  realmfs fsck --dir "$dir"
}

# start_metas runs them as 'realmfs up' would, and does not wait until they serve.
start_metas() {
  mkdir -p "$dir"/{run,log}
  mapfile -t metas < <(grep -A6 '"metas"' "$dir/cluster.json" | grep -o '127[0-9.:]*')
  for n in {0..5}; do
    realmfs meta --data "$dir/data/meta.$n" --listen "${metas[n]}" --shards 3 --credential "$dir/tls/server.pem" \
      --metas "$(IFS=, && echo "${metas[*]}")" &>>"$dir/log/meta.$n.log" &
    echo $! >"$dir/run/meta.$n.pid"
    disown
  done
}

crashes() {
  for pause in 0.02 0.05 0.1 0.15 0.2 0.3 0.5; do
    start_metas
    sleep "$pause"
    stop KILL meta.{0..5}
  done
}

# The timeline's crew has only the disk that fell behind. What was confirmed before that must be whole.
forced() {
  rm -r "$dir"/data/meta.{1,2}
  start_metas
  await realmfs force-recovery "${metas[1]}" --accept-data-loss --credential "$dir/tls/administrator.pem"
  up
  await realmfs accept-recovery --dir "$dir"
  cp "$dir"/confirmed/{early-frames,frames}
  find "$dir/confirmed" -name 'snapshot.*' ! -name 'snapshot.[12]' -delete
}

# The backup is from before the loads.
restored() {
  rm -r "$dir"/data/meta.*
  realmfs backup verify --from "$dir/backup"
  realmfs backup restore --dir "$dir" --from "$dir/backup" --yes
  up
  await realmfs accept-recovery --dir "$dir"
  : >"$dir/confirmed/frames"
}

save_under_snapshots() {
  for n in {1..5}; do
    lines "$n" $((n + 1200)) >"$top/frames/later"
    mkdir "$top/frames/.snap/later.$n"
  done
  for n in {1..5}; do cmp "$top/frames/.snap/later.$n/later" <(lines "$n" $((n + 1200))); done
  realmfs snapshot rollback "$top/shows" first --yes
  diff <(describe_files "$top/shows") <(describe_files "$top/shows/.snap/first")
}

check() {
  tar -C "$dir" -xf "$archive"
  $variant
  up
  compare
  # In the end, every replica has been refilled from the old log, and the first at the old level.
  for seat in 0 1 2; do
    stop TERM meta.{$seat,$((seat + 3))}
    rm -r "$dir"/data/meta.{$seat,$((seat + 3))}
    up
    healthy
    await realmfs upgrade finish --dir "$dir"
  done
  compare
  save_under_snapshots
  realmfs fsck --dir "$dir"
}

trap down EXIT
"$1"
