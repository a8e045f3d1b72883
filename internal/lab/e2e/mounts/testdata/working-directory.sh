# A change of directory sends the mount no request of its own, and must still see the latest rename.
mkdir "$A/out"
echo finished >"$A/out/frame.exr"
is finished cat "$B/out/frame.exr"
mv "$A/out" "$A/approved"
mkdir "$A/out"
echo draft >"$A/out/frame.exr"
(cd "$B/out" && rm ./*.exr)
is finished cat "$A/approved/frame.exr"
is '' ls "$A/out"

# So must a path that climbs out of a moved directory, and a name that changes its type.
echo file >"$A/kind"
is $'frame.exr\nfile' sh -c 'cd "$0/out" && ls ../approved && cat ../kind' "$B"
rm "$A/kind"
mv "$A/approved" "$A/kind"
is finished cat "$B/out/../kind/frame.exr"
fails 'No such file' stat "$B/approved"
