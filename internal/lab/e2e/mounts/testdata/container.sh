# Needs: root unshare flock
# A mount in its own pid namespace cannot see its callers, and gives the same answers.
mkdir "$T/mnt"
unshare --pid --kill-child=TERM realmfs mount "$T/mnt" --metas "$METAS" &>"$T/log" &
mount=$!
trap 'umount -l "$T/mnt"; kill -KILL $mount 2>/dev/null || :' EXIT
C=$T/mnt/${A##*/}
until [[ -e $C ]]; do kill -0 $mount && sleep 0.05; done

for round in {1..10}; do
  mkdir "$A/shot"
  echo old >"$A/shot/frame"
  is old cat "$C/shot/frame"
  mv "$A/shot" "$A/retired$round"
  mkdir "$A/shot"
  echo new >"$A/shot/frame"
  mv "$C/shot/frame" "$C/shot/final"
  mkdir "$C/shot/frame"
  is new cat "$A/shot/final"
  is old cat "$A/retired$round/frame"
  rm -r "$A/shot"
done

# It follows a working directory that another mount has moved.
mkdir -p "$A/sq1/shot" "$A/sq2"
echo two >"$A/sq2/notes"
is two sh -c 'cd "$1/sq1/shot" && mv "$0/sq1/shot" "$0/sq2" && cat ../notes' "$A" "$C"

# The caller's other groups count too.
install -d -m 2770 -g 500 "$A/team"
is "Created $C/team/.snap/s" as 1002:500 sh -c 'realmfs snapshot create "$0" s 2>&1' "$C/team"
chmod 2775 "$A/team"
fails 'permission denied' as 1002:501 realmfs snapshot create "$C/team" t
