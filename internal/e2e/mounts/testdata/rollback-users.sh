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
