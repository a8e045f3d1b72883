# Needs: root setpriv setfattr getfattr perl
denied='Permission denied' refused='Operation not permitted'
mkdir -m 1777 "$A/tmp"
install -d -m 2770 -g 500 "$A/team"

as 1001 sh -c 'umask 077; echo secret >"$0"' "$A/tmp/mine"
is '1001 1001 600' stat -c '%u %g %a' "$B/tmp/mine"
fails "$denied" as 1002 cat "$B/tmp/mine"
fails "$refused" as 1002 rm -f "$B/tmp/mine"
fails "$refused" as 1002 chmod 666 "$B/tmp/mine"
fails "$refused" as 1001 chown 1002 "$B/tmp/mine"
fails "$denied" as 1001 touch "$B/elsewhere"

# A right that is taken away is gone at once.
echo public >"$A/note"
is public as 1002 cat "$B/note"
chmod 600 "$A/note"
fails "$denied" as 1002 cat "$B/note"

# A setgid directory passes on its group, and to directories the bit.
fails "$denied" as 1001 ls "$B/team"
as 1001:500 mkdir "$B/team/sub"
as 1001:500 touch "$B/team/sub/file"
is $'500 2755\n500 644' stat -c '%g %a' "$A/team/sub" "$A/team/sub/file"

# Changing a program takes its privileges away, unless root does it.
for change in 'echo x >>"$0"' ': >"$0"' 'truncate -s 1 "$0"' 'fallocate -l 9999 "$0"'; do
  echo code >"$A/program"
  chmod 6777 "$A/program"
  sh -c "$change" "$A/program"
  is 6777 stat -c %a "$A/program"
  as 1001 sh -c "$change" "$A/program"
  is 777 stat -c %a "$A/program"
done
chmod 6755 "$A/program"
chown 1001 "$A/program"
is 755 stat -c %a "$A/program"

setfattr -n trusted.hidden -v 1 "$A/program"
is '' as 1001 getfattr --absolute-names -m - "$B/program"
mknod "$A/device" c 259 70000
is 'character special file 103 11170' stat -c '%F %t %T' "$B/device"

# Snapshots are for those who may write to the directory, and keep secrets.
fails "$denied" as 1001 mkdir "$B/.snap/s"
fails 'permission denied' as 1001 realmfs snapshot create "$B" s
as 1002:500 realmfs snapshot create "$B/team" s --json | grep '"uid": 1002'
as 1002:500 rmdir "$A/team/.snap/s"
mkdir "$A/.snap/s"
fails "$denied" as 1001 rmdir "$B/.snap/s"
fails 'permission denied' as 1001 realmfs snapshot delete "$B" s --yes
fails 'permission denied' as 1001 realmfs snapshot list "$B/team"
fails "$denied" as 1002 cat "$B/.snap/s/tmp/mine"
is secret as 1001 cat "$B/.snap/s/tmp/mine"

# A new owner's rights begin at once, and the old owner's end, in calls that read no attribute first.
install -o 1001 /dev/null "$A/tmp/given"
install -d -o 1001 "$A/tmp/given.d"
for path in tmp/given tmp/given.d; do
  chmod=(perl -e 'chmod 0700, $ARGV[0] or die "$!\n"' "$B/$path")
  as 1001 "${chmod[@]}"
  chown 1002 "$A/$path"
  fails "$refused" as 1001 "${chmod[@]}"
  chown 1003 "$A/$path"
  as 1003 "${chmod[@]}"
done
