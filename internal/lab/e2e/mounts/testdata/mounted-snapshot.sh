# Needs: root
# 'realmfs mount --snapshot', by way of mount(8)'s helper.
mkdir -p "$A/assets/sub" "$T/assets"
echo old >"$A/assets/sub/t"
mkdir "$A/.snap/v1"
echo new >"$A/assets/sub/t"
path=/$(basename "$A")/assets
ln -s "$(command -v realmfs)" "$T/mount.realmfs"
attach() { "$T/mount.realmfs" "$METAS" "$T/assets" -o "snapshot=$1,log=$T/log"; }
trap 'umount --lazy --quiet "$T/assets" || true' EXIT

attach "$path@v1"
mv "$B/assets" "$B/moved"
is old cat "$T/assets/sub/t"
is "$(describe "$A/.snap/v1/assets")" describe "$T/assets"
fails 'Read-only' touch "$T/assets/new"
is old realmfs pin "$T/assets/sub" -- cat "$T/assets/sub/t"
umount "$T/assets"
mv "$B/moved" "$B/assets"

fails 'the snapshot "typo"' attach "$path@typo"
fails 'from the top of the file system' attach "$A/assets@v1"
fails "a snapshot's name" realmfs mount "$T/assets" --metas "$METAS" --snapshot "$path"
