# A rollback names and fails a task that has written, whichever way it has come by its file or its directory.
mkdir "$shot/render" "$T/volume"
waits="touch $T/reached; until [[ -e $T/go ]]; do sleep 0.02; done"
# overtaken COMMAND...: the shot is rolled back while the command waits.
overtaken() {
  rm -f "$T/reached" "$T/go"
  "$@" 2>"$T/held" &
  held_task=$!
  until [[ -e $T/reached ]]; do kill -0 $held_task; sleep 0.02; done
  local name=before-$((++looks))
  mkdir "$shot/.snap/$name"
  echo later >"$shot/note"
  exits 0 'task' realmfs snapshot rollback "$shot" "$name" --yes
  ends 125 'a rollback has covered'
}

redirected() { realmfs pin "$B/assets" --live "$there/render" -- bash -c "echo frame; exec >&-; $waits" >"$there/render/frame"; }
overtaken redirected

overtaken realmfs pin --live "$B" --live "$there/render" -- bash -c "rm -r $there/render; mkdir $there/render; echo frame >$there/render/frame; $waits"

# The mount remembers which task a thread is in only while it has others.
realmfs pin "$B/assets" -- bash -c "touch $T/other; until [[ -e $T/end ]]; do sleep 0.02; done" &
trap 'touch "$T/end" "$T/go"; wait' EXIT
until [[ -e $T/other ]]; do sleep 0.02; done
for volume in "$T/volume" "${B%/*/*}/!volume"; do # One of them comes before the mount's own path.
  mkdir -p "$volume"
  overtaken unshare -m sh -c 'mount --bind "$0" "$1" && shift && exec "$@"' "$there" "$volume" \
    realmfs pin "$B/assets" --live "$volume/render" -- bash -c "echo frame >$volume/render/frame; $waits"
done
