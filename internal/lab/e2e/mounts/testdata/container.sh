# Needs: root unshare
# A container's programs get the host's answers, whether they borrow its mount or have their own.
mkdir "$T/mnt"

# answers: $C is $A, through the container's mount.
answers() {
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
}

borrow() {
  A=$A/borrowed C=$T/mnt/borrowed
  mkdir "$A"
  mount --bind "$B" "$T/mnt"
  answers
}

mount_its_own() {
  C=$T/new/mnt/${A##*/}/own A=$A/own
  mkdir "$A"
  realmfs mount "$T/new/mnt" --mkdir --metas "$METAS" &>"$T/log" &
  until [[ -e $C ]]; do kill -0 $! && sleep 0.05; done
  answers
  umount "$T/new/mnt"
  wait $!
}

for way in borrow mount_its_own; do
  unshare --pid --fork --kill-child --mount-proc bash -c "$PRELUDE
    $(declare -f answers $way)
    $way"
done
