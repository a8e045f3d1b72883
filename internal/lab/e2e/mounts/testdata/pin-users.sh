# Needs: root unshare
# 'realmfs pin' for an ordinary user, and in a container.
cp "$(command -v realmfs)" "$T/realmfs"
PATH=$T:$PATH
mkdir -p "$A"/{show/assets,show/out,closed/open,moved}
echo old >"$A/show/assets/t"
echo crew >"$A/show/assets/crew"
echo secret >"$A/show/assets/secret"
chgrp 2000 "$A/show/assets/crew"
chmod 640 "$A/show/assets/crew"
chmod 600 "$A/show/assets/secret"
chmod 777 "$A/show/out"
chmod 700 "$A/closed"
mkdir "$A/closed/hidden" "$A/.snap/all"
mv "$A/closed/hidden" "$A/moved"
echo live >"$A/show/assets/t"
pin=(realmfs pin "$A/show/assets@all" --live "$A/show/out" --)

# She keeps her ids and her groups' rights, and gains nothing.
is 'old crew 1001 1001' as 1001:2000 "${pin[@]}" sh -c 'cd "$A/show/assets"; echo $(cat t crew) $(id -u) $(id -g); echo 1 >../out/hers'
is 1001:1001 stat -c %u:%g "$B/show/out/hers"
fails 'Permission denied' as 1001 "${pin[@]}" cat "$A/show/assets/crew"
fails 'Permission denied' as 1001:2000 "${pin[@]}" cat "$A/show/assets/secret"
limited() { setpriv --bounding-set -sys_admin,-dac_read_search --inh-caps -all "$@"; }
is "$(as 1001 grep ^Cap /proc/self/status)" as 1001 "${pin[@]}" grep ^Cap /proc/self/status
is "$(limited grep ^Cap /proc/self/status)" limited "${pin[@]}" grep ^Cap /proc/self/status
is 1001 limited "${pin[@]}" stat -c %u "$A/show/out/hers"
fails 'permission denied' as 1001 realmfs pin "$A/moved/hidden@all" -- true
fails 'Permission denied' realmfs pin "$A/closed/open@all" -- setpriv --reuid 1001 --regid 1001 --clear-groups ls "$A/closed/open"
is three as 1001 "${pin[@]}" sh -c 'cat <&3' 3<<<three
status=0
as 1001 "${pin[@]}" sh -c 'trap "exit 9" TERM; kill -TERM $PPID; while :; do sleep 0.01; done' || status=$?
is 9 echo $status
as 1001 "${pin[@]}" no-such-program 2>/dev/null || status=$?
is 127 echo $status

# Programs are told beforehand where they cannot write. A script needs no "#!", as under env.
mkdir -m 777 -p "$A"/tools{,/cache,/out}
printf '\xef\xbb\xbf#!/bin/sh\necho ran "$@"\n' >"$A/tools/marked"
echo 'echo ran "$@"' >"$A/tools/bare"
chmod +x "$A"/tools/{marked,bare}
for user in 0 1001; do
  tools=(as "$user" realmfs pin "$A/tools" --live "$A/tools/out" --)
  "${tools[@]}" sh -c 'cd "$A/tools" && test ! -w . -a ! -w cache -a -w out'
  for strict in --strict --strict=false; do
    as "$user" realmfs pin $strict "$A/tools/cache" --live "$A/tools/out" -- sh -c 'cd "$A/tools" && test ! -w . -a ! -w .. -a -w out'
  done
  is 'ro nosuid nodev' "${tools[@]}" awk -v at="$A/tools" '$5 == at { split($6, flag, ","); print flag[1], flag[2], flag[3] }' /proc/self/mountinfo
  is 'ran -a b  c' "${tools[@]}" "$A/tools/bare" -a 'b  c'
  is ran "${tools[@]}" sh -c '"$@" 2>/dev/null' - realmfs pin "$A/tools" -- "$A/tools/marked"
done

# Her commands have her groups, whatever becomes of her environment.
mkdir -m 770 "$A/show/out/crew" && chgrp 2000 "$A/show/out/crew"
as 1001:2000 "${pin[@]}" env -i "$T/realmfs" du "$A/show/out/crew" >/dev/null
fails 'ermission denied' as 1001:2001 "${pin[@]}" env REALMFS_GROUPS=2000 realmfs du "$A/show/out/crew"

# A container's read-only volume stays so, though its view's name is tried in a writable one: beside it, and above it.
mkdir -p "$A"/volumes/{assets,out} "$T"/{assets,out,volumes}
echo original >"$A/volumes/assets/model"
chown -R 1001 "$A/volumes"
cat >"$T/through" <<'TASK'
view=$(awk -v at="$1" '$5 == at { root = $4 } END { print root }' /proc/self/mountinfo)
cat "$1/model"
! echo changed >"$2/${view#*/volumes/assets/}/model"
TASK
for layout in 'assets out' 'volumes/assets volumes'; do
  read -r closed open <<<"$layout"
  is original unshare --mount sh -c 'mount --bind "$A/volumes/out" "$T/out" && mount --bind "$A/volumes" "$T/volumes" &&
    mount --bind -o ro "$A/volumes/assets" "$0" && setpriv --reuid 1001 --regid 1001 --clear-groups realmfs pin --live "$0" -- sh "$T/through" "$0" "$1"' "$T/$closed" "$T/$open"
  is original cat "$B/volumes/assets/model"
done

# Root's task for a user gets her past no directory, whether it is closed now or was in the snapshot.
mkdir -p "$A/job/shot/render" "$A/job/hidden/plates"
chmod 777 "$A/job/shot/render"
echo live >"$A/job/shot/render/frame"
echo old >"$A/job/hidden/plates/plate"
setfacl -m u:1001:- "$A/job/hidden"
mkdir "$A/job/.snap/job"
setfacl -b "$A/job/hidden"
reads() { realmfs pin "${@:3}" -- setpriv --reuid "$1" --regid "$1" --clear-groups cat "$A/job/$2"; }
for dir in job job/shot; do
  for close in 'chown 1002:0' 'chown 0:1002' 'setfacl -m u:1001:-'; do
    [[ $close == setfacl* ]] || chmod 750 "$A/$dir"
    $close "$A/$dir"
    fails 'Permission denied' reads 1001 shot/render/frame "$A/job@job" --live "$A/job/shot/render"
    is live reads 1002 shot/render/frame "$A/job@job" --live "$A/job/shot/render"
    setfacl -b "$A/$dir" && chown 0:0 "$A/$dir" && chmod 755 "$A/$dir"
  done
done
is live reads 1001 shot/render/frame "$A/job@job" --live "$A/job/shot/render"
# Whoever may pass both gets in, whichever of her groups each takes.
chown 0:2000 "$A/job/shot" && chmod 770 "$A/job/shot" && mkdir "$A/job/.snap/crew"
chown 1002:2001 "$A/job/shot" && setfacl -m u:1005:rx "$A/job/shot"
member() { realmfs pin "$A/job@crew" --live "$A/job/shot/render" -- setpriv --reuid "$1" --regid "$1" --groups "$2" cat "$A/job/shot/render/frame"; }
is live member 1001 2000,2001
is live member 1002 2000
is live member 1005 2000
fails 'Permission denied' member 1001 2000
fails 'Permission denied' member 1001 2001
mkdir "$A/job/hidden/plates/new"
for live in "$A/job/shot" "$A/job/hidden/plates/new"; do
  fails 'Permission denied' reads 1001 hidden/plates/plate "$A/job/hidden/plates@job" --live "$live"
  is old reads 1002 hidden/plates/plate "$A/job/hidden/plates@job" --live "$live"
done

# Any user can read where a task's directories come from, but cannot go there.
coproc TASK { exec realmfs pin "$A/closed/open@all" -- sh -c 'grep " $A/closed/open " /proc/self/mountinfo; read -r _'; }
task=$TASK_PID
read -r _ _ _ source _ <&"${TASK[0]}"
ls "$A/..$source"
fails 'Permission denied' as 1001 ls "$A/..$source"
echo >&"${TASK[1]}"
wait "$task"

fails 'does not let this user make a mount namespace' as 1001 unshare --user --map-root-user \
  sh -c 'echo 0 >/proc/sys/user/max_user_namespaces && exec "$@"' - setpriv --bounding-set -all "${pin[@]}" true

# A container has its own process ids, and only a part of the mount.
mkdir "$T/farm"
contained() { unshare --mount --pid --fork --mount-proc sh -c 'mount --bind "$A/show" "$T/farm" && cd "$T/farm/out" && exec "$@"' - "$@"; }
user=(setpriv --reuid 1001 --regid 1001 --clear-groups)
for who in env "${user[*]}"; do
  # shellcheck disable=SC2086
  contained $who realmfs pin "$T/farm/assets@all" --live . -- cp ../assets/t frame
  is old cat "$B/show/out/frame"
  rm "$B/show/out/frame"
done

# A user cannot take the container's own mount away, and the kernel uncovers it if its directory is renamed.
coproc TASK { contained "${user[@]}" realmfs pin "$T/farm/assets@all" --live . -- sh -c 'echo up; exec sleep 1000' 2>"$T/said"; }
task=$TASK_PID
read -r _ <&"${TASK[0]}"
mv "$B/show" "$B/renamed"
[[ ! -e $A/show ]]
if wait "$task"; then false; fi
grep -q 'therefore stopped' "$T/said"
