#!/usr/bin/env bash
# Builds a realmfs whose mounts and metas do not notice a pause, as on a virtual machine whose
# clocks stand still. A pause counts as 50 ms. Torture the result without read leases:
#
#   stopped-clocks.sh /tmp/realmfs && sudo /tmp/realmfs torture --no-read-leases --rounds leaders,clients,storm
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
output=$(realpath -m "${1:?name the program to build}")
runtime=$(go env GOROOT)/src/runtime
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

sed 's/return nanotime1()$/return stoppedNanotime()/' "$runtime/time_nofake.go" >"$work/time_nofake.go"
sed 's/return time_now()$/return stoppedNow()/' "$runtime/time.go" >"$work/time.go"
grep -q stoppedNanotime "$work/time_nofake.go" && grep -q stoppedNow "$work/time.go" ||
  { echo "this release of Go reads its clocks in another way" >&2; exit 1; }
cat >"$work/overlay.json" <<JSON
{"Replace": {
  "$runtime/time_nofake.go": "$work/time_nofake.go",
  "$runtime/time.go": "$work/time.go",
  "$runtime/stopped_clocks.go": "$here/stopped_clocks.go.txt"
}}
JSON
go build -C "$here/../../../.." -overlay "$work/overlay.json" -o "$output" ./cmd/realmfs
