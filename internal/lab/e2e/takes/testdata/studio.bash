# Every case starts with this, after the prelude of package mounts. Jobs are submitted through $A, and their tasks run through $B.
# $T has the pictures old.png, new.png, noisy.png and small.png.
trap 'echo "${BASH_SOURCE[0]##*/}:$LINENO failed: $BASH_COMMAND" >&2' ERR
shot=$A/shot there=$B/shot
mkdir "$shot" "$A/assets"
cp "$T/old.png" "$A/assets/look.png"

# begin NAME FLAG...: a take of six frames of beauty.
begin() { realmfs take begin "$shot" "$1" --frames 1-6 --input "$A/assets" --output 'render/beauty.####.png' "${@:2}" >/dev/null; }

# task TAKE FIRST-LAST SCRIPT FLAG...: runs the script for each frame $f. $out is its beauty, and $look the asset.
task() {
  realmfs pin --take "$there@$1" --frames "$2" "${@:4}" -- bash -c "B=$B T=$T dir=$there/render look=$B/assets/look.png
    for f in \$(seq -f %04g ${2%-*} ${2#*-}); do out=\$dir/beauty.\$f.png; $3; done"
}
render='cp $look $out'

# exits STATUS TEXT COMMAND...: the command has this status, and says this.
exits() {
  local said status=0
  said=$("${@:3}" 2>&1) || status=$?
  [[ $status == "$1" && $said == *"$2"* ]] || { echo "${*:3}: got $status and '$said', want $1 and '$2'" >&2; return 1; }
}

safe() { exits 0 'Safe to review' realmfs take status "$shot" "$1"; }

# requeue TAKE FRAMES TEXT: the take is not safe, for that reason, and these are the frames to requeue.
requeue() {
  exits 1 "$3" realmfs take status "$shot" "$1"
  is "$2" jq -r .requeue <(realmfs take status "$shot" "$1" --json 2>/dev/null || true)
}

# verdict STATUS TEXT FLAG...: 'snapshot frames' has this for the shot as it is now.
verdict() {
  local name=look-$((++looks))
  mkdir "$shot/.snap/$name"
  exits "$1" "$2" realmfs snapshot frames "$shot" "$name" "${@:3}"
}
looks=0

# held TAKE FIRST-LAST BEFORE AFTER: starts a task that waits between two scripts, until release.
held() {
  rm -f "$T/reached" "$T/go"
  task "$1" "$2" "$3"'; touch $T/reached; until [[ -e $T/go ]]; do sleep 0.02; done; '"$4" >"$T/held" 2>&1 &
  held_task=$!
  until [[ -e $T/reached ]]; do kill -0 $held_task; sleep 0.02; done
}

# release: the held task goes on, and this has its output and its status.
release() {
  local status=0
  touch "$T/go"
  while kill -0 $held_task 2>/dev/null; do sleep 0.02; done
  wait $held_task || status=$?
  cat "$T/held"
  return $status
}

# ends STATUS TEXT: the held task does so.
ends() {
  local status=0
  release >"$T/released" || status=$?
  exits "$1" "$2" sh -c 'cat "$0"; exit "$1"' "$T/released" $status
}
