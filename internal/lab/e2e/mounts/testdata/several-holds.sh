# Needs: root setpriv
# Each user's hold counts by itself.
cp "$(command -v realmfs)" "$T"
chmod 755 "$T"
cd "$A"
mkdir -m 777 shot
mkdir shot/.snap/approved

as 1001 "$T/realmfs" snapshot hold shot approved
realmfs snapshot hold shot approved
as 1002 "$T/realmfs" snapshot hold shot approved
is 'Released your hold on shot/.snap/approved, which root still holds' as 1001 "$T/realmfs" snapshot release shot approved
fails 'only they' as 1001 "$T/realmfs" snapshot release shot approved
fails 'not permitted' as 1001 rmdir "$B/shot/.snap/approved"
is 'Released shot/.snap/approved' realmfs snapshot release shot approved
as 1001 rmdir "$B/shot/.snap/approved"
