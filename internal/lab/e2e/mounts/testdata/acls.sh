# Needs: root setpriv setfacl getfacl rsync
cp "$(command -v realmfs)" "$T/realmfs"
PATH=$T:$PATH
denied='Permission denied'
acl() { getfacl -cnpE "$1" | xargs; }

# A private file that is shared with one user is not opened to its group by a copy.
echo secret >"$T/plate"
chown 1001:500 "$T/plate"
chmod 600 "$T/plate"
setfacl -m u:1002:rw "$T/plate"
mkdir "$A/shot"
cp -a "$T/plate" "$A/shot/plate"
rsync -aA "$T/plate" "$A/shot/copy"
for file in plate copy; do
  is "$(acl "$T/plate")" acl "$B/shot/$file"
  is secret as 1002 cat "$B/shot/$file"
  fails "$denied" as 1003:500 cat "$B/shot/$file"
done

# A snapshot keeps ACLs, a diff shows their changes, and clones and rollbacks bring them back.
setfacl -m u:1002:rx,d:u:1002:rwx "$A/shot"
before=$(acl "$A/shot")
mkdir "$A/shot/.snap/s"
setfacl -m u:1003:rw -x u:1002 "$A/shot/plate"
fails "$denied" as 1002 cat "$B/shot/plate"
is secret as 1003 cat "$B/shot/plate"
is secret as 1002 cat "$B/shot/.snap/s/plate"
fails "$denied" as 1003 cat "$B/shot/.snap/s/plate"
fails 'Read-only' setfacl -b "$B/shot/.snap/s/plate"
realmfs snapshot diff "$B/shot" s >diff
grep -q plate diff
is 0 awk '/copy/ { n++ } END { print n + 0 }' diff
setfacl -b "$A/shot"
realmfs snapshot clone "$B/shot" s "$B/clone" >/dev/null
realmfs snapshot rollback "$B/shot" s --yes >/dev/null
for dir in shot clone; do
  is "$before" acl "$A/$dir"
  is "$(acl "$T/plate")" acl "$A/$dir/plate"
done

# The commands obey ACLs, for named users and for any of the caller's groups.
install -d -m 770 -g 500 "$A/show"
setfacl -m g::rx,u:1002:rwx,g:501:rwx,u:1004:rx "$A/show"
as 1002 realmfs snapshot create "$B/show" by-user >/dev/null
as 1003:501 realmfs snapshot create "$B/show" by-group >/dev/null
as 1003:501 mkdir "$B/show/.snap/by-mkdir"
for user in 1001:500 1004:501; do
  fails 'permission denied' as $user realmfs snapshot create "$B/show" refused
  fails 'permission denied' as $user realmfs snapshot schedule add "$B/show" --every 1h
  fails "$denied" as $user mkdir "$B/show/.snap/refused"
done

# What an ACL hid when a snapshot was taken stays hidden, though the mode has not changed since.
mkdir -p "$A/past/gate/inner"
setfacl -m u:1002:- "$A/past/gate"
mkdir "$A/past/.snap/s"
echo new >"$A/past/gate/inner/new"
is 0 awk '/new/ { n++ } END { print n + 0 }' <(as 1002 realmfs snapshot diff "$B/past" s)
is 1 awk '/new/ { n++ } END { print n + 0 }' <(as 1003 realmfs snapshot diff "$B/past" s)
setfacl -b "$A/past/gate"
inherited=$B/past/gate/inner/.snap/_s_$(stat -c %i "$A/past")
fails "$denied" as 1002 ls "$inherited"
as 1003 ls "$inherited"
fails "$denied" as 1002 ls "$B/past/gate/inner/.snap/_by-time/"@GMT*
as 1003 ls "$B/past/gate/inner/.snap/_by-time/"@GMT*

# The longest ACL fits, and a longer one changes nothing.
touch "$A/crowd"
setfacl -m "$(seq -s, -f 'u:%g:r' 2001 2507)" "$A/crowd"
fails 'too long' setfacl -m u:2508:r "$A/crowd"
is 511 grep -c : <(getfacl -cp "$B/crowd")

# A rollback does not destroy what an ACL protects, though the mask shows as the group's right to write.
mkdir -m 777 "$A/open" "$A/open/sq12"
install -d -m 750 -g 500 "$A/open/sq12/published"
setfacl -m u:1002:rwx "$A/open/sq12/published"
touch "$A/open/sq12/published/frame"
as 1001 mkdir "$A/open/mine" "$A/open/mine/.snap/empty"
as 1001 mv "$A/open/sq12" "$A/open/mine"
fails 'change "sq12/published", which was moved' as 1001:500 realmfs snapshot rollback "$A/open/mine" empty --yes
setfacl -m u:1001:rwx "$A/open/mine/sq12/published"
as 1001 realmfs snapshot rollback "$A/open/mine" empty --yes >/dev/null

# In a pinned task the kernel keeps all that it has learnt, and still judges each user. The directories on the way count too.
mkdir -p "$A/vault/assets"
cp -a "$T/plate" "$A/vault/assets"
setfacl -m u:1001:- "$A/vault"
mkdir "$A/vault/.snap/v1"
export -f as is fails
realmfs pin "$A/vault/assets@v1" -- bash -ec '
  for round in 1 2; do
    is secret as 1002 cat "$A/vault/assets/plate"
    fails "Permission denied" as 1003:500 cat "$A/vault/assets/plate"
    fails "Permission denied" as 1001 cat "$A/vault/assets/plate"
  done'
is secret as 1002 realmfs pin "$A/vault/assets@v1" -- cat "$A/vault/assets/plate"

ln -s realmfs mount.realmfs
mkdir other
attach() { ./mount.realmfs "$METAS" "$T/other" -o "$1,log=$T/log"; }
trap 'umount --lazy --quiet "$T/other" || true' EXIT
attach "snapshot=/${A##*/}/vault@v1"
is secret as 1002 cat other/assets/plate
fails "$denied" as 1003:500 cat other/assets/plate
fails "$denied" as 1001 cat other/assets/plate
is "$(acl "$A/vault")" acl other
umount other

# A mount that spares the kernel its questions about ACLs gives nobody more than they do.
attach no-acls
plate=other/${A##*/}/shot/plate
is secret as 1001 cat "$plate"
fails "$denied" as 1003:500 cat "$plate"
fails 'not supported' setfacl -m u:1003:r "$plate"
setfacl -m u:1002:-,g::r,o::r "$A/shot/plate"
fails "$denied" as 1002:500 cat "$plate"
fails "$denied" as 1002 cat "$plate"
# A copy from there has the true mode.
mkdir "$A/guarded"
touch "$A/guarded/plate"
setfacl -m u:1002:-,g:2000:rw,o::r "$A/guarded/plate"
realmfs sync "other/${A##*/}/guarded" "$A/copied"
is "$(acl "$A/guarded/plate")" acl "$A/copied/plate"
