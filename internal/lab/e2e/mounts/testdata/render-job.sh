# Needs: oiiotool
# The example of a render job. Where Blender is not installed, oiiotool makes the frames.
render() {
  if command -v blender; then
    "$EXAMPLES/render-task.sh" "$@"
  else
    oiiotool --frames "$2-$3" --pattern noise 192x108 4 -d half -o "$1/render/beauty.#.exr"
  fi
}
mkdir -p "$A/shot/render"
realmfs snapshot range "$A/shot" 1001-1008
"$EXAMPLES/last-task.sh" "$B/shot" dailies "@$(date +%s.%N)" >"$T/out" 2>&1 &
last=$!
trap 'kill $last 2>/dev/null || true' EXIT
render "$A/shot" 1001 1004
render "$B/shot" 1005 1007
# The last frame comes from a task that died, and then from its second try.
bash -c 'exec >"$0.1008.exr"; head -c 999 "$0.1001.exr"; kill -9 $$' "$A/shot/render/beauty" || true
fails 'still waiting for' realmfs snapshot create "$B/shot" early --when-complete --timeout 1s
is '' ls "$B/shot/.snap"
render "$A/shot" 1008 1008
wait $last
is "Ready for dailies: $B/shot/.snap/dailies" tail -n 1 "$T/out"
is 8 grep -c SHA-1 <(oiiotool --hash --info "$A"/shot/.snap/dailies/render/*.exr)
