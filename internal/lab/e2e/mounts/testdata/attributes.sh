# Needs: setfattr getfattr flock
value() { getfattr --absolute-names --only-values -n "$@"; }
echo text >"$A/file"
setfattr -n user.a -v 1 "$A/file"
setfattr -n user.empty "$A/file"
is 1 value user.a "$B/file"
is '' value user.empty "$B/file"
setfattr -x user.a "$B/file"
fails 'No such attribute' value user.a "$B/file"
fails 'No such attribute' setfattr -x user.a "$B/file"

touch -d '1960-01-02 03:04:05.000000007 UTC' "$A/old"
is '1960-01-02 03:04:05.000000007 +0000' env TZ=UTC stat -c %y "$B/old"

# Holes take no space, and cp need not read them.
truncate -s 100G "$A/sparse"
printf x | dd of="$A/sparse" bs=1 seek=50G conv=notrunc status=none
timeout 30 cp "$B/sparse" "$B/copy"
is x dd if="$A/copy" bs=1 skip=50G count=1 status=none
is $((100 << 30)) stat -c %s "$A/copy"
(($(stat -c %b "$A/copy") <= 2048))
fallocate -l 3000000 "$A/file"
fallocate -l 2 "$B/file"
is text head -1 "$B/file"
is 3000000 stat -c %s "$B/file"

long=$(printf 'n%.0s' {1..255})
touch "$A/$long"
fails 'File name too long' touch "$A/${long}n"
(($(stat -f -c %a "$A") > 0))
is 255 stat -f -c %l "$A"

cp "$(type -P echo)" "$A/echo"
is runs "$B/echo" runs

# A signal ends a wait for a lock, and a lock ends with its holder.
exec 9<"$A/file"
flock 9
fails '' flock -w 0.2 "$B/file" true
exec 9<&-
flock -w 20 "$B/file" true
