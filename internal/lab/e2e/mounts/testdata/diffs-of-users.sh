# Needs: root setpriv setfacl unshare
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
mkdir -p "$A"/{team,acl}/plates "$A/shot/wip/closed"
chgrp 2000 "$A/team/plates"
chmod 770 "$A/team/plates"
setfacl -m g:4000:- "$A/acl/plates"
chown 1001 "$A/shot"
chmod 700 "$A/shot/wip" "$A/shot/wip/closed"
mkdir "$A"/{team,acl,shot}/.snap/s
touch "$A"/{team,acl}/plates/new "$A/shot/wip/closed/scene"

# A diff has all that its user can read: in a rootless container, and beside another group's entry.
is $'added     plates/new\n1 added.' as 1001:2000 unshare --user --map-root-user "$T/realmfs" snapshot diff "$B/team" s
is $'added     plates/new\n1 added.' as 1001 "$T/realmfs" snapshot diff "$B/acl" s
is 'No changes.' as 1001:4000 "$T/realmfs" snapshot diff "$B/acl" s
is 'No changes.' as 1001:4000 unshare --user --map-root-user "$T/realmfs" snapshot diff "$B/acl" s

# Only a rollback's preview says that something has changed in a closed directory, and it says no more.
is 'No changes.' as 1001 "$T/realmfs" snapshot diff "$B/shot" s
preview=$(echo n | as 1001 "$T/realmfs" snapshot rollback "$B/shot" s 2>&1 || true)
[[ $preview == *' wip/'$'\n'* && $preview != *closed* && $preview != *'No changes'* ]]

# Linux skips an ACL whose mask is empty.
setfacl -m u:1001:rx "$A/acl/plates"
chmod 705 "$A/acl/plates"
[[ $(as 1001 "$T/realmfs" snapshot diff "$B/acl" s) == *plates/new* ]]
