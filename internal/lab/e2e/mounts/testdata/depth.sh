# No directory may be more than 2048 levels below the root, however it is put together.
# Too slow for the race detector: each of the 2048 directories costs a search of its ancestors.
cd "$A"
mkdir .snap/empty
down=$(printf '/d%.0s' {1..127})
mkdir -p "piece1$down"
mkdir piece1/.snap/s
for i in {2..16}; do realmfs snapshot clone piece1 s "piece$i" >/dev/null; done
rmdir piece1/.snap/s
for i in {1..14}; do mv "piece$i" "piece$((i + 1))$down/"; done

# This directory takes one level, so sixteen pieces of 128 are one too many.
fails 'File name too long' mv piece15 "piece16$down/"
mv piece15 "piece16${down%/d}/"

# The shell's own cd would look up every prefix of the whole path.
bottom=(env -C "piece16${down%/d}")
for i in {15..1}; do bottom+=(env -C "piece$i$down"); done
"${bottom[@]}" cp /etc/passwd file
"${bottom[@]}" cmp /etc/passwd file
fails 'File name too long' "${bottom[@]}" mkdir deeper

fails 'is under way' realmfs snapshot abort 999999 --metas "$METAS"
realmfs snapshot rollback . empty --yes >/dev/null
is '' ls
