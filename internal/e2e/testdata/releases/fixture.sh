#!/usr/bin/env bash
# A fixture is the data directory of a small cluster, as a release left it, with a
# description of all that it held. Every later version must open every fixture.
#
#   fixture.sh make  ARCHIVE   # at a release whose formats are new, as root
#   fixture.sh check ARCHIVE DIR
#
# It uses the realmfs on the path. The cluster's ports are part of its data. They are
# below those that `realmfs up` chooses, so no other cluster can have them.
set -euo pipefail
export LC_ALL=C TZ=UTC
archive=$(realpath "$2") dir=${3:-$(mktemp -d)}
top=$dir/mnt/0

# Numbered lines of 1,000 bytes, which keep the archive small.
lines() { seq -f '%999g' "$1"; }

describe_tree() (
  cd "$1"
  find . -printf '%p %y %m %U:%G %n %T@ %l\n' | sort
  find . -type f -print0 | sort -z | xargs -0 sha256sum
  find . -print0 | sort -z | xargs -0 getfattr --no-dereference --dump --match=- --encoding=hex
)

describe() {
  describe_tree "$top/shows"
  for snapshot in "$top"/shows/.snap/{first,second} "$top/shows/heron/.snap/approved"; do
    echo "${snapshot#"$top"}"
    describe_tree "$snapshot"
  done
  realmfs quota get "$top/shows" --json | jq -c '[.. | numbers]'
  realmfs snapshot schedule list "$top" --json | jq -c 'map(.name)'
}

fill() {
  mkdir -p "$top"/shows/{heron/sq12,wren} && cd "$top/shows"
  lines 2700 >heron/sq12/large
  lines 30 >heron/sq12/medium
  echo tiny >heron/sq12/tiny
  truncate -s 5M wren/sparse && echo end >>wren/sparse
  ln heron/sq12/tiny wren/link && ln -s ../heron wren/symlink && mkfifo wren/pipe
  chown 12:34 heron/sq12/medium && setfacl -m u:56:r heron/sq12/medium && setfacl -d -m g:78:rwx wren
  setfattr -n user.take -v 3 heron/sq12
  realmfs quota set . --files 1000
  realmfs snapshot schedule add "$top/absent-*" --every 1d
  mkdir .snap/first heron/.snap/approved
  realmfs snapshot hold heron approved

  echo patch | dd of=heron/sq12/large bs=1 seek=1500000 conv=notrunc status=none
  rm heron/sq12/medium && mv heron/sq12 wren/
  realmfs snapshot clone heron approved copy
  mkdir .snap/second
  truncate -s 100000 wren/sq12/large
  cd /
}

trap 'cd /; realmfs down --dir "$dir"' EXIT
case $1 in
make)
  trap 'cd /; realmfs down --dir "$dir" && rm -r "$dir"' EXIT
  jq -n '{version: 1, shards: 2, mounts: 1, http: {},
    metas: [range(12200; 12203) | "127.0.0.1:\(.)"], stores: [range(12203; 12206) | "127.0.0.1:\(.)"]}' >"$dir/cluster.json"
  realmfs up --dir "$dir" --detach
  fill
  sleep 2 # A directory's times may lag by a second.
  describe >"$dir/contents"
  realmfs down --dir "$dir"
  tar -C "$dir" --sparse -czf "$archive" cluster.json contents data
  ;;
check)
  tar -C "$dir" --no-same-owner -xzf "$archive"
  realmfs up --dir "$dir" --detach
  describe | diff "$dir/contents" -
  realmfs fsck --dir "$dir"
  if rmdir "$top/shows/heron/.snap/approved"; then exit 1; fi # It is held.
  realmfs snapshot rollback "$top/shows" first --yes
  cmp "$top/shows/heron/sq12/large" <(lines 2700)
  lines 2000 >"$top/shows/new"
  ;;
esac
