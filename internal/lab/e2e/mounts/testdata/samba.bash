# A workstation works through Samba on one mount, while the farm works on the other.
if [[ ! -v SAMBA_STATE ]]; then
  exec "$EXAMPLES/../../scripts/with-samba" "$B" bash -c "$BASH_EXECUTION_STRING"
fi
smb() { smbclient //127.0.0.1/shows --timeout 150 -U "${user:-root}%secret" -c "$1"; }
get() { smb "get $1 -" 2>/dev/null; }
# versions PATH: what Previous Versions lists, oldest first.
versions() { smb "allinfo $1" | grep '^@GMT' | sort; }
# history PATH: the contents of each of those.
history() { for version in $(versions "$1"); do get "$version/$1"; done | xargs; }

# All that a workstation made would be writable by everybody, if the shared directory were.
mkdir -p "$A/show/shot"
echo one >frame
chmod 1777 "$A"
fails 'tree connect failed' smb 'put frame'
chmod 755 "$A"
smb 'cd show/shot; put frame; mkdir notes; put frame notes/a; rename notes/a notes/b'
is one cat "$A/show/shot/notes/b"

# All snapshots are previous versions: those named by hand, an ancestor's, and several in one second.
mkdir "$A/show/.snap/for the client"
for text in two three; do
  echo $text >"$A/show/shot/frame"
  mkdir "$A/show/shot/.snap/$text"
done
echo four >"$A/show/shot/frame"
is four get show/shot/frame
is 'one two three' history show/shot/frame

# A deleted file is reached through a version of a folder above it.
rm "$A/show/shot/notes/b"
first=$(versions show)
is one get "$first/show/shot/notes/b"
# Samba 4.17 lists a deleted folder in such a version, but opens its files only by way of .snap.
rmdir "$A/show/shot/notes"
[[ $(smb "ls $first/show/shot/notes/*") == *'  b  '* ]]
is one get '"show/.snap/for the client/shot/notes/b"'
fails NT_STATUS_ smb "put frame $first/show/shot/frame"
is one get "$first/show/shot/frame"

# A version has what its paths led to, whatever has been renamed or moved in since.
mkdir -p "$A"/takes/{render,next}/pass "$A/apart/moved"
echo approved >"$A/takes/render/pass/frame"
echo draft >"$A/takes/next/pass/frame"
echo kept >"$A/takes/next/frame"
echo stranger >"$A/apart/moved/frame"
mkdir "$A"/{takes,apart}/.snap/monday
mv "$A/takes/render" "$A/takes/old"
mv "$A/takes/next" "$A/takes/render"
mv "$A/apart/moved" "$A/takes/next"
monday=$(versions takes)
ls -l "$B/takes/render/pass/.snap/_by-time" &>/dev/null || true
is approved get "$monday/takes/render/pass/frame"
is kept get "$monday/takes/next/frame"
is approved history takes/old/pass/frame

# A snapshot can be taken and opened by name, and names made of times cannot change snapshots.
smb 'mkdir show/.snap/approved'
[[ $(smb 'rmdir show/.snap/approved' || true) == *NOT_EMPTY* ]]
is four get show/.snap/approved/shot/frame
fails 'Read-only' mkdir "$A/show/.snap/_by-time/new"
fails 'Read-only' rmdir "$A/show/.snap/_by-time/$first"

# ACLs hold for workstations, in previous versions too.
echo secret >"$A/plate"
chmod 600 "$A/plate"
mkdir "$A/.snap/private"
setfacl -m u:nobody:r "$A/plate"
user=nobody is secret get plate
user=nobody fails ACCESS_DENIED smb "get $(versions plate)/plate -"

# A default ACL holds for what a workstation makes.
mkdir -m 770 "$A/crew"
setfacl -m u:nobody:rwx,g:2000:rwx,d:g:2000:rwx "$A/crew"
user=nobody smb 'put frame crew/scene; mkdir crew/render'
as 1001:2000 tee -a "$A/crew/scene" "$A/crew/render/frame" </dev/null

# The right to write a file is not the right to remove it, or to change its permissions.
mkdir -m 755 "$A/locked"
mkdir -m 1777 "$A/sticky"
for dir in locked sticky; do
  install -m 664 -g "$(id -g nobody)" frame "$A/$dir/frame"
  user=nobody smb "put frame sticky/hers; rename $dir/frame sticky/taken; put frame sticky/other; rename sticky/other $dir/frame -f; del $dir/frame" || true
  smbcacls //127.0.0.1/shows "$dir/frame" -U nobody%secret --add ACL:Everyone:ALLOWED/0/FULL || true
  is '664 root' stat -c '%a %U' "$A/$dir/frame"
  is '' getfacl --skip-base --absolute-names "$A/$dir/frame"
done
test -e "$A/sticky/hers"

# Nor may everybody write what is put into a folder that everybody may write, with an ACL or without.
mkdir -m 777 "$A/open" "$A/listed"
setfacl -m g:2000:rwx,d:g:2000:rwx "$A/listed"
for dir in sticky open listed; do
  user=nobody smb "put frame $dir/new; mkdir $dir/folder; put frame $dir/folder/new"
  test -e "$A/$dir/folder/new"
  smbcacls //127.0.0.1/shows "$dir/new" -U nobody%secret --add ACL:Everyone:ALLOWED/0/FULL
  is '' find "$A/$dir" -mindepth 1 -perm -o+w
done
as 1001:2000 tee -a "$A/listed/folder/new" </dev/null

# The gateway is fenced while one user has a file open, and another's copy has stalled. The others go on, and the copy fails aloud.
await() { echo "waiting for $*" && until "$@"; do sleep 0.05; done; }
ask() { touch "$SIGNALS/$1" && await test ! -e "$SIGNALS/$1"; }
smb 'open show/shot/frame; notify show' &>/dev/null &
is_open() { [[ $(smbstatus --locks 2>&1) == *shot/frame* ]]; }
await is_open
ask pause-stores
{ head -c 17M /dev/zero && sleep infinity; } | smb 'put - show/half' &>copying &
await test -s "$B/show/half"
ask fence
await smb 'put frame show/after'
is one cat "$A/show/after"
await grep NT_STATUS_IO_DEVICE_ERROR copying # smbclient may never exit after that.
