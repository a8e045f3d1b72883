# Needs: root setpriv
# A "y" is for what the question described, and not for what has its name by then.
cp "$(command -v realmfs)" "$T"
chmod 755 "$T"
cd "$A"

# meanwhile SCRIPT COMMAND...: runs the script while the command asks, and then says yes.
meanwhile() {
  local script=$1 status=0
  shift
  : >"$T/screen"
  { until grep -qF '[y/N]' "$T/screen"; do sleep 0.05; done && eval "$script" && echo y; } | "$@" >"$T/screen" 2>&1 || status=$?
  cat "$T/screen"
  return $status
}

mkdir shot shot/.snap/dailies
fails 'was left alone' meanwhile 'rmdir "$B/shot/.snap/dailies"; echo tuesday >"$B/shot/frame"; mkdir "$B/shot/.snap/dailies"' \
  realmfs snapshot delete shot dailies
is tuesday cat shot/.snap/dailies/frame

mkdir shot/{render,next} shot/.snap/s
echo new >shot/next/frame
fails 'was left alone' meanwhile 'mv "$B"/shot/{render,old}; mv "$B"/shot/{next,render}' realmfs snapshot rollback shot/render s
is new cat shot/render/frame

# A frame that is saved while the command asks is not removed unseen.
mkdir night night/.snap/s
fails 'remove    late.1001.exr' meanwhile 'echo new >"$B/night/late.1001.exr"' realmfs snapshot rollback night s
grep -qF 'night has changed since that was shown' "$T/screen"
is new cat night/late.1001.exr
meanwhile 'echo newer >"$B/night/late.1001.exr"; echo y; until [[ $(grep -cF "[y/N]" "$T/screen") == 2 ]]; do sleep 0.05; done' \
  realmfs snapshot rollback night s >/dev/null
test ! -e night/late.1001.exr
is newer cat night/.snap/before-rollback-*/late.1001.exr

# The command may delete no more than rmdir may.
mkdir -m 1777 sticky
mkdir sticky/.snap/s
fails 'not permitted' as 1001 "$T/realmfs" snapshot delete sticky s --yes
fails 'permission denied' as 1001 "$T/realmfs" snapshot delete shot s --yes
