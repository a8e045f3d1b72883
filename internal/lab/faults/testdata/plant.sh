#!/usr/bin/env bash
# Shows that `realmfs torture` can fail. Applies each patch of this directory, or
# those given, to a copy of the last commit, and tortures the result. A patch
# starts with a pattern for the promise that it breaks, and the flags of a run
# that should notice: of `realmfs torture`, or of blackbox/rig.py. Needs root. JOBS says
# how many run side by side, and OLD_RELEASE names the program that upgrades start from.
set -uo pipefail
here=$(cd "$(dirname "$0")" && pwd)
top=$(git -C "$here" rev-parse --show-toplevel)
work=$(mktemp -d -t realmfs-plant.XXXXXX)
export top work

plant() {
  local name promise flags found check
  name=$(basename "$1" .patch)
  promise=$(sed -n 's/^Breaks: //p' "$1")
  read -ra flags < <(sed -nE 's/^(Torture|Blackbox): //p' "$1")
  if [[ ${flags[*]} == *OLD_RELEASE* && -z ${OLD_RELEASE:-} ]]; then
    echo "UNTRIED $name: it needs OLD_RELEASE"
    return 1
  fi
  flags=("${flags[@]/OLD_RELEASE/${OLD_RELEASE:-}}")
  check=("$work/$name/realmfs" torture)
  if grep -q '^Blackbox: ' "$1"; then
    check=("$work/$name/internal/lab/faults/testdata/blackbox/rig.py" --program "$work/$name/realmfs")
  fi
  mkdir "$work/$name"
  git -C "$top" archive HEAD | tar -xC "$work/$name"
  if ! (cd "$work/$name" && git apply - && go build -trimpath -o realmfs ./cmd/realmfs) <"$1"; then
    echo "STALE   $name: it no longer applies or builds"
    return 1
  fi
  "${check[@]}" --dir "$work/$name/run" "${flags[@]}" >"$work/$name.log" 2>&1
  rm -rf "${work:?}/$name"
  found=$(sed -n 's/^VIOLATION of \(.*\) at [0-9:.]*: .*/\1/p' "$work/$name.log" | sort -u)
  if ! grep -qxE "$promise" <<<"$found"; then
    echo "MISSED  $name: no violation of $promise; see $work/$name.log"
    return 1
  fi
  echo "caught  $name: $(paste -sd, <<<"$found")"
}
export -f plant

(($#)) || set -- "$here"/*.patch
printf '%s\0' "$@" | xargs -0 -n 1 -P "${JOBS:-2}" bash -c 'plant "$0"'
status=$?
echo "The reports are in $work."
exit $status
