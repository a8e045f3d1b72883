# Needs: root setpriv
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
mkdir -m 777 "$A/shot" "$A/open"
mkdir -m 700 "$A/shot/private"
mkdir "$A/shot/.snap/s"
touch "$A/shot/public" "$A/shot/private/secret"

is $'added     public\n1 added.' as 1001 "$T/realmfs" snapshot diff "$A/shot" s
fails 'only root and the owner' as 1001 "$T/realmfs" snapshot rollback "$A/shot" s --yes
fails 'permission denied' as 1001 "$T/realmfs" snapshot clone "$A/shot" s "$A/clone"
as 1001 "$T/realmfs" snapshot clone "$A/shot" s "$A/open/clone" >/dev/null
fails 'Permission denied' as 1001 ls "$A/open/clone/private"
chown 1001 "$A/shot"
as 1001 "$T/realmfs" snapshot rollback "$A/shot" s --yes >/dev/null
is private ls "$B/shot"

# A clone keeps its owner, so it must not pass for something that the owner has put there.
mkdir -m 1777 "$A/sticky"
mkdir "$A/theirs" "$A/theirs/dir"
touch "$A/theirs/"{file,shared,own}
chmod 666 "$A/theirs/shared"
chown 1001 "$A/theirs/own"
mkdir "$A/theirs/.snap/s"
for name in file shared dir; do
  fails "another user's" as 1001 "$T/realmfs" snapshot clone "$A/theirs/$name" s "$A/sticky/$name"
done
fails "another user's" as 1001 "$T/realmfs" snapshot clone "$A/theirs/file" s "$A/open/file"
as 1001 "$T/realmfs" snapshot clone "$A/theirs/shared" s "$A/open/shared" >/dev/null
as 1001 "$T/realmfs" snapshot clone "$A/theirs/own" s "$A/sticky/own" >/dev/null
realmfs snapshot clone "$A/theirs/own" s "$A/sticky/by-root" >/dev/null

# Owning a directory gives no rights in what is moved into it.
mkdir -m 777 "$A/open/sq12"
mkdir -m 700 "$A/open/sq12/published"
echo approved >"$A/open/sq12/published/frame"
as 1001 mkdir "$A/open/mine" "$A/open/mine/.snap/empty"
as 1001 mv "$A/open/sq12" "$A/open/mine"
fails 'change "sq12/published", which was moved' as 1001 "$T/realmfs" snapshot rollback "$A/open/mine" empty --yes
chgrp 2000 "$A/open/mine/sq12/published"
chmod 770 "$A/open/mine/sq12/published"
as 1001:2000 "$T/realmfs" snapshot rollback "$A/open/mine" empty --yes >/dev/null
