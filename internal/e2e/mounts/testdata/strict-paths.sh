# With --strict-paths, even what sends the mount no request of its own is right.
mkdir "$T/mnt"
realmfs mount "$T/mnt" --metas "$METAS" --strict-paths 2>"$T/log" &
mount=$!
trap 'kill $mount; wait $mount' EXIT
S=$T/mnt/${A##*/}
until [[ -e $S ]]; do kill -0 $mount && sleep 0.05; done

mkdir "$A/shot" "$A/next"
echo new >"$A/next/frame"
echo file >"$A/kind"
is $'frame\nfile' sh -c 'cd "$0/shot" && ls ../next && cat ../kind' "$S"
mv "$A/shot" "$A/retired"
mv "$A/next" "$A/shot"
is new env -C "$S/shot" cat frame
rm "$A/kind"
mv "$A/shot" "$A/kind"
is new cat "$S/kind/frame"
fails 'No such file' stat "$S/shot"
