# Needs: root unshare
# A mount that could not see its callers does not start, and a caller outside its pid namespace is refused.
mkdir "$T/mnt"
mount=(realmfs mount "$T/mnt" --metas "$METAS")
fails '/proc is not that of' unshare --pid --fork --kill-child "${mount[@]}"
fails 'needs CAP_SYS_PTRACE' setpriv --bounding-set -sys_ptrace "${mount[@]}"
fails 'needs CAP_SYS_PTRACE' as 1001 "${mount[@]}" -o allow_other

unshare --pid --fork --kill-child --mount-proc "${mount[@]}" &>"$T/log" &
container=$!
trap 'kill -KILL $container' EXIT
until grep -q 'mounted' "$T/log"; do kill -0 $container && sleep 0.05; done
top=/proc/$container/root$T/mnt
C=$top/${A##*/}

echo old >"$A/frame"
fails 'Permission denied' cat "$C/frame"
fails 'Permission denied' sh -c 'echo new >"$0/frame"' "$C"
fails 'Permission denied' mkdir "$C/shot"
fails 'Permission denied' ls "$top"
is frame ls "$B"
is old cat "$B/frame"
is 1 grep -c 'hostPID: true' "$T/log"

# A container's manager looks at the mount point.
is directory stat -c %F "$top"
is 65735546 stat -f -c %t "$top"

# A program that joins the namespace is served.
inside=(nsenter --pid="/proc/$container/ns/pid_for_children" --mount="/proc/$container/ns/mnt")
own=$T/mnt/${A##*/}
is old "${inside[@]}" cat "$own/frame"

# A refusal changes nothing for such a program. On Linux 6.1 it could unmount what that has mounted.
"${inside[@]}" sh -c 'mkdir "$0" && mount -t tmpfs scratch "$0" && echo local >"$0/tile"' "$own/scratch"
fails 'Permission denied' stat "$C"
fails 'Permission denied' ls "$C"
fails 'Permission denied' cat "$C/frame"
fails 'Permission denied' cat "$C/scratch/tile"
fails 'Permission denied' mv "$C" "$C.moved"
is local "${inside[@]}" cat "$own/scratch/tile"

# So it is with a file or a link in the top, and with what leads to snapshots.
name=${A##*/}
echo covered >"${A%/*}/$name.file"
ln -s "$name" "${A%/*}/$name.link"
echo bound >"$T/bound"
"${inside[@]}" sh -c 'mount --bind "$1" "$0.file" && mount -t tmpfs snap "${0%/*}/.snap" && echo local >"${0%/*}/.snap/tile"' "$own" "$T/bound"
for path in "$C.file" "$top/.snap/tile"; do
  stat "$path" &>/dev/null || true # It may cross into the container's own mount.
done
is bound "${inside[@]}" cat "$own.file"
is local "${inside[@]}" cat "$T/mnt/.snap/tile"
"${inside[@]}" umount "$own.file" "$T/mnt/.snap"
fails 'Permission denied' stat "$C.file"
fails 'Permission denied' cat "$C.file"
fails 'Permission denied' chmod 0 "$C.file"
fails 'Permission denied' ls "$top/.snap"
is covered "${inside[@]}" cat "$own.file"
is old "${inside[@]}" cat "$own.link/frame"
fails 'Cannot allocate memory' readlink -v "$C.link"
rm "${A%/*}/$name.file" "${A%/*}/$name.link"
