#!/usr/bin/env bash
# Shows that the tests of snapshots (R2), read leases (R17) and pins (R19) can fail. Applies each patch of this directory, or
# those given, to a copy of the last commit. A patch starts with the package and the test that must
# then fail. With SEEDS set, the script also tells how many of so many seeds of TestLeases fail.
# Some tests meet their bug only in some orders of goroutines, so each has up to five tries.
# JOBS says how many patches are tried side by side.
set -uo pipefail
here=$(cd "$(dirname "$0")" && pwd)
top=$(git -C "$here" rev-parse --show-toplevel)
work=$(mktemp -d -t realmfs-plant.XXXXXX)
export top work GOFLAGS=-trimpath

plant() {
  local name package test log seeds=
  name=$(basename "$1" .patch)
  log=$work/$name.log
  read -r package test < <(sed -n 's/^Test: //p' "$1")
  mkdir "$work/$name"
  git -C "$top" archive HEAD | tar -xC "$work/$name"
  if ! (cd "$work/$name" && git apply - && go test -tags heavy -c -o tests "$package") <"$1"; then
    echo "STALE   $name: it no longer applies or builds"
    return 1
  fi
  (cd "$work/$name" && ./tests -test.timeout 10m -test.count 5 -test.failfast -test.run "^$test\$") >"$log" 2>&1
  if ((${SEEDS:-0})); then
    (cd "$work/$name" && go run ./internal/lab/sim/seeds -test TestLeases -count "$SEEDS" -jobs 2) >"$log.seeds" 2>&1
    seeds=$(sed -n 's/^TestLeases: .* passed and \([0-9]*\) failed.*/; \1 of '"$SEEDS"' seeds fail/p' "$log.seeds")
  fi
  rm -rf "${work:?}/$name"
  if ! grep -q -- "--- FAIL: $test " "$log"; then
    echo "MISSED  $name: $test did not fail$seeds; see $log"
    return 1
  fi
  echo "caught  $name: $test$seeds"
}
export -f plant

(($#)) || set -- "$here"/*.patch
printf '%s\0' "$@" | xargs -0 -n 1 -P "${JOBS:-2}" bash -c 'plant "$0"'
status=$?
echo "The reports are in $work."
exit $status
