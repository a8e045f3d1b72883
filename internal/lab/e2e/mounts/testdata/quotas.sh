# Needs: root setpriv
used() { realmfs quota get "$1" --json | awk -F'[:, ]+' '/used_/ && n++ < 2 { printf "%s ", $3 }'; }
mkdir -p "$A"/show/sq{1,2} "$A/outside/shot"
cd "$A"
head -c 1M /dev/urandom >show/sq1/old
is "No quota limits show." realmfs quota get show
is '[]' realmfs quota list . --json
fails 'give a limit' realmfs quota set show
fails 'a size is' realmfs quota set show --bytes lots
fails 'no such file' realmfs quota set none --bytes 1M
fails 'has none of its own' realmfs quota remove show
fails 'that takes root' as 1001 realmfs quota set show --bytes 1M

realmfs quota set show --bytes 4M | grep '1.0 MiB  4.0 MiB  25%  3 '
realmfs quota set show --files 10 --json | grep '"bytes": 4194304'
realmfs quota set show/sq2 --files 2
is 2 grep -c '"path"' <(realmfs quota list . --json)
is 2 grep -c '"path"' <(as 1001 realmfs quota get "$B/show/sq2" --json)
fails 'that takes root' as 1001 realmfs quota remove show
is '1024 768 10 7' stat -f -c '%b %f %c %d' show

# The other mount is refused just at the limit, and all that it was granted is there.
head -c 5M /dev/urandom >"$T/frame"
fails 'Disk quota exceeded' dd if="$T/frame" of="$B/show/sq2/frame" bs=64K
cmp show/sq2/frame <(head -c 3M "$T/frame")
is '4194304 4 ' used show
fails 'Disk quota exceeded' truncate -s 2M show/sq1/old
fails 'Disk quota exceeded' fallocate -l 2M show/sq1/old
touch show/sq2/second
fails 'Disk quota exceeded' touch show/sq2/third
fails 'Disk quota exceeded' mkdir "$B/show/sq2/third"
ln show/sq2/frame show/sq2/same
echo pixels >outside/shot/frame
fails 'Disk quota exceeded' mv outside/shot show/sq1/

# What only a snapshot holds takes no room.
mkdir show/.snap/full
rm show/sq2/{frame,same}
mv outside/shot show/sq1/
is '1048583 6 ' used "$B/show"
realmfs snapshot rollback show full --yes
is '4194304 5 ' used show

realmfs quota remove show
realmfs quota remove show/sq2
cp "$T/frame" "$B/show/sq2/third"
rmdir show/.snap/*
