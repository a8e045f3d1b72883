# Needs: root setpriv
# What a private directory hides stays hidden in snapshots and in the list of quotas.
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
cd "$A"
mkdir -m 777 public
mkdir -m 700 private
mkdir -m 2770 team
mkdir -p private/sub private/project/part private/opened team/shot
chgrp 2000 team
chown -R 1001 private
for dir in private/sub private/project/part team/shot; do echo hush >"$dir/secret"; done
mkdir .snap/all private/project/.snap/own
rm private/sub/secret private/project/part/secret
mv private/sub private/project/part public/
chown 1002 public/sub
all=_all_$(stat -c %i .)
own=_own_$(stat -c %i private/project)

# The owner reads first, so that nothing which the kernel has cached may serve the stranger.
for path in "public/sub/.snap/$all/secret" "public/part/.snap/$own/secret"; do
  is hush as 1001 cat "$path"
  fails 'Permission denied' as 1002 cat "$path"
done
fails 'permission denied' as 1002 "$T/realmfs" snapshot diff public/sub all
fails 'permission denied' as 1002 "$T/realmfs" snapshot clone public/sub all public/copy
fails 'permission denied' as 1002 "$T/realmfs" snapshot rollback public/sub all --yes
as 1001 "$T/realmfs" snapshot diff public/sub all | grep secret

# A member of a group that guards the way needs no more than that, and a chmod opens no past.
is hush as 1002:2000 cat "team/shot/.snap/$all/secret"
chmod 2775 team
fails 'Permission denied' as 1002 cat "team/shot/.snap/$all/secret"
is hush as 1002:2000 cat .snap/all/team/shot/secret

realmfs quota set private/project --files 100 >/dev/null
is 1 grep -c private/project <(as 1001 "$T/realmfs" quota list .)
is '[]' as 1002 "$T/realmfs" quota list . --json
