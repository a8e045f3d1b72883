# Needs: root unshare mount
# No command changes anything through a read-only mount, though only the kernel knows that it is one.
mkdir "$A/shot" "$T/ro"
echo monday >"$A/shot/frame"
mkdir "$A"/shot/.snap/{monday,held}
realmfs snapshot hold "$A/shot" held
echo tuesday >"$A/shot/frame"

ro() { unshare --mount sh -ec 'mount --bind "$A" "$T/ro"; mount -o remount,bind,ro "$T/ro"; cd "$T/ro"; exec realmfs "$@"' - "$@"; }
fails read-only ro snapshot create shot planted
fails read-only ro snapshot delete shot monday --yes
fails read-only ro snapshot hold shot monday
fails read-only ro snapshot release shot held
fails read-only ro snapshot rollback shot monday --yes
fails read-only ro snapshot clone shot monday copy
fails read-only ro snapshot schedule add shot --every 1d
fails 'may only read' ro quota set shot --files 10
is $'changed   frame\n1 changed.' ro snapshot diff shot monday
is $'held\nmonday' ls --ignore '_*' "$B/shot/.snap"
realmfs snapshot release "$A/shot" held
