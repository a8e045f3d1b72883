# A task never passes half a publish off as whole.
# A file that was being copied when it was pinned fails those that open it. One that was only open does not.
exec 3>"$A/assets/cut" 4>"$A/assets/whole"
echo half >&3
echo whole >&4
sync "$A/assets/cut" "$A/assets/whole"
begin t1
echo rest >&3
exec 3>&- 4>&-
exits 125 '"cut", which was still being written' task t1 1-1 'cat $B/assets/cut; '"$render"
task t1 1-6 'cat $B/assets/whole; '"$render"
realmfs take begin "$shot" fix --fixes t1 --frames 1 --input "$A/assets"
task fix 1-1 'cat $B/assets/cut; '"$render"

# A version is replaced and emptied after the task has opened it. A stopped mount holds the task's start just there.
mkdir "$T/slow" "$A"/{textures,next,other}
echo old >"$A/textures/tex"
echo new >"$A/next/tex"
realmfs mount "$T/slow" --metas "$METAS" >/dev/null 2>&1 &
slow=$!
trap 'kill -CONT $slow; kill $slow; wait' EXIT
until mountpoint -q "$T/slow"; do kill -0 $slow; sleep 0.05; done
kill -STOP $slow
realmfs pin --strict "$B/textures" "$T/slow/${A##*/}/other" -- sh -c 'cat "$0"; true' "$B/textures/tex" >"$T/seen" &
starting=$!
until [[ $(readlink /proc/$starting/fd/* || :) == *"$B/textures"* ]]; do kill -0 $starting; sleep 0.02; done
mv "$A/textures" "$A/old"
mv "$A/next" "$A/textures"
rm "$A/old/tex"
kill -CONT $slow
wait $starting
is new cat "$T/seen"
