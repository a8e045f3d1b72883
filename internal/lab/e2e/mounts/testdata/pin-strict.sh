# Needs: root
# A strict task fails if it was refused a path that exists, and only then.
mkdir "$A"/{assets,library,out}
echo texture >"$A/library/bird"
ln -s ../library/bird "$A/assets/bird"
task() { realmfs pin "$B/assets" --live "$B/out" "$@"; }

task -- sh -c 'cat "$0/assets/bird" || true' "$B"
fails 'library", which exists' task --strict -- sh -c 'cat "$0/assets/bird" || true' "$B"
task --strict -- sh -c 'cat "$0/assets/bird" || true' "$B" || is 125 echo $?
fails 'which exists' task --strict -- sh -c 'ls "$0" || true' "$B"
for change in 'rm -rf "$0/library"' 'mv "$0/library" "$0/old"' 'mkdir "$0/library"' 'echo >"$0/library"' 'unlink "$0/library/bird"'; do
  fails 'library", which exists' task --strict -- sh -c "($change) || true" "$B"
done
fails 'Read-only file system' task --strict -- rmdir "$B/library"

# It may search for what is nowhere. That does not hide a later refusal, though only eight are printed.
search='for i in $(seq 20); do test -e "$0/absent$i" || test -e "$0/assets/absent$i" || true; done'
task --strict -- sh -c "$search" "$B"
fails 'library", which exists' task --strict -- sh -c "$search"'; cat "$0/assets/bird" || true' "$B"

# A daemon keeps a task from ending only without --leave-after, and lives on.
task --leave-after 100ms -- sh -c 'setsid sleep 170 </dev/null >/dev/null 2>&1 & echo $! >"$0"; echo frame >"$1"' "$T/daemon" "$B/out/frame"
is frame cat "$A/out/frame"
kill "$(cat "$T/daemon")"
fails 'more than 0' task --leave-after 0s -- true
