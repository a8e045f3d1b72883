# Needs: oiiotool
# Two passes render the same frames while the other mount takes snapshots.
render() { oiiotool --frames 1-8 --pattern "noise:seed=$1" 320x180 4 --addc '{FRAME_NUMBER}' -d half -o "$2/f.#.exr"; }
mkdir "$T"/{1,2} "$A/shot"
render 1 "$T/1"
render 2 "$T/2"
(for pass in 1 2; do render $pass "$A/shot" && : >"$A/shot/done.$pass"; done) &
renderer=$!
for ((taken = 1; ; taken++)); do
  mkdir "$B/shot/.snap/$taken"
  [[ ! -e $B/shot/.snap/$taken/done.2 ]] || break
  kill -0 $renderer 2>/dev/null || [[ -e $B/shot/done.2 ]]
  sleep 0.03
done
wait $renderer

pixels() { oiiotool --hash --info "$@" | grep SHA-1; }
first=$(pixels "$T"/1/f.*.exr)
second=$(pixels "$T"/2/f.*.exr)
is "$second" pixels "$B/shot/.snap/$taken"/f.*.exr
# oiiotool renames each frame into place, so each is whole, and from one pass.
shopt -s nullglob
frames=("$B"/shot/.snap/*/f.000?.exr)
is ${#frames[@]} grep -cFx "$first"$'\n'"$second" <(pixels "${frames[@]}")
for done in "$B"/shot/.snap/*/done.1; do
  frames=("${done%/*}"/f.000?.exr)
  is 8 echo ${#frames[@]}
done
