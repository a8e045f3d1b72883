# Needs: rsync tar setfattr getfattr
rsync() { command rsync --modify-window=-1 "$@"; } # Compare nanoseconds too.
sample "$T/tree"
want=$(describe "$T/tree")
rsync -aHS "$T/tree/" "$A/synced/"
is "$want" describe "$B/synced"
is '' rsync -aHni --checksum "$T/tree/" "$B/synced/"

setfattr -n user.note -v kept "$A/synced/a/b/2"
mkdir "$B/.snap/s" "$A/unpacked"
tar -C "$A/.snap/s/synced" --format=posix --xattrs -c . | tar -C "$B/unpacked" --xattrs -xp
is "$want" describe "$A/unpacked"
is kept getfattr --absolute-names --only-values -n user.note "$A/unpacked/a/b/2"

# Back from a snapshot, over the live tree that it was taken of.
rm -r "$B/synced/d"
echo changed >"$B/synced/a/b/5"
rsync -aH "$B/.snap/s/synced/" "$B/synced/"
is "$want" describe "$B/synced"
cp -a "$B/.snap/s/synced" "$B/copied"
is "$want" describe "$A/copied"
