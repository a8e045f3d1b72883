# A strict task fails for whatever it could not get, by any route. Each command here goes on without it.
mkdir -p "$A"/{library/wood,live,software} "$T/bound"
echo wood >"$A/library/wood/tex"
chmod 777 "$A/live"
tries() { realmfs pin --strict "$B/assets" --live "$B/live" "${@:2}" -- bash -c "$1; true"; }

# Inside another task.
nested() { realmfs pin "$B/assets" --live "$B/live" -- realmfs pin --strict "$B/assets" -- bash -c "cat $1; true"; }
exits 125 'which exists' nested "$B/library/wood/tex"
nested "$B/absent/tex"

# The .snap of a pinned directory, also once the kernel has had the answer.
mkdir "$A/assets/.snap/approved"
realmfs pin "$B/assets" -- test ! -e "$B/assets/.snap"
exits 125 'looked for the .snap' tries "cat $B/assets/.snap/approved/look.png"
as 1501:1500 realmfs pin --strict "$B/assets" -- realmfs who "$B/assets/look.png"

# A closed directory on the way, and one in a snapshot.
chmod 750 "$A/library"
other='setpriv --reuid 1501 --regid 1501 --clear-groups'
exits 125 'may not read' tries "$other cat $B/library/wood/tex" "$B/library/wood"
tries "cat $B/library/wood/tex" "$B/library/wood"
mkdir "$A/.snap/closed"
chmod 755 "$A/library"
exits 125 'permission denied' tries "$other cat $B/library/wood/.snap/_closed_$(stat -c %i "$A")/tex" --live "$B/library/wood"

# An attribute of a file that the user may not read. To list that file is no fault.
(umask 077 && echo private >"$A/live/private")
exits 125 'may not read' tries "PATH=/usr/bin $other python3 -c 'import os; os.getxattr(\"$B/live/private\", \"user.look\")'"
tries "$other ls -l $B/live"

# Any other error, such as a write beyond a quota.
mkdir "$A/live/small"
realmfs quota set "$A/live/small" --bytes 1MiB
exits 125 'quota exceeded' tries "head -c 64M /dev/zero >$B/live/small/frame"

# A second bind of the mount, unless that is named.
bound() { unshare -m sh -c 'mount --bind "$0" "$1" && shift && exec "$@"' "$B/library" "$T/bound" realmfs pin "$B/assets" "$@"; }
exits 125 'which exists' bound --strict -- sh -c "cat $T/bound/wood/tex; true"
bound --strict -- test ! -e "$T/bound/absent"
is wood bound --strict "$T/bound/wood" -- cat "$T/bound/wood/tex"
is wood bound -- cat "$T/bound/wood/tex"

# Errors that withhold nothing.
echo 'value = 1' >"$A/assets/module.py"
tries "set -e; cd $B/live; mkdir -p a/b a/b; rmdir a 2>/dev/null || :; cp -a $B/assets a/; ls -lR . $B/assets >/dev/null; mv a/assets a/b/
  touch lock; flock lock flock -n lock true || :; touch $B/assets/new 2>/dev/null || :; ls absent $B/absent $B/assets/absent 2>/dev/null || :
  PYTHONPATH=$B/absent:$B/assets python3 -c 'import module'; tar cf a.tar a; rm -r a; exit 0"
