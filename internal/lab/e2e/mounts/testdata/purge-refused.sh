# Needs: root setpriv
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
mkdir -m 777 "$A/shot" "$A/open" "$A/open/show" "$A/open/show/"{a,z}
mkdir -p "$A/open/show/closed/empty"
echo frame >"$A/shot/f"
mkdir "$A/shot/.snap/s" "$A/open/show/"{a,z}/.snap/s

# She may not remove the top, so nothing goes.
fails 'permission denied' as 1001 "$T/realmfs" snapshot purge "$A/shot" --yes
is frame cat "$B/shot/f"
is frame cat "$B/shot/.snap/s/f"

# She may not remove a directory further down, so no snapshot goes.
fails 'permission denied' as 1001 "$T/realmfs" snapshot purge "$A/open/show" --yes
is s ls "$B/open/show/a/.snap"
is s ls "$B/open/show/z/.snap"
