# The evidence that needs a real cluster: a rollback's record, a subdirectory's own snapshot, and the range that a snapshot keeps.
render() { for n in $(seq "$2" "$3"); do base64 -d >"$1.$n.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; done; }
# retake makes the checks that follow give --since, until the next shot.
retake() { since=--since=@$(date +%s.%N); }
shot() { since= && mkdir -p "$A/$1" && cd "$A/$1" && realmfs snapshot range . "$2"; }
await() { realmfs snapshot create "$@" ${since:+"$since"} --when-complete --timeout 1m; }
shot shot 1-4
mkdir render
render render/beauty 1 2
mkdir .snap/begun
render render/beauty 2 4 # A task is tried again. The snapshot keeps a range by which it had only half.
fails 'written again 2' await render approved
await render approved --mixed

render render/fog 1 4
await . foggy --mixed
realmfs snapshot rollback . begun --yes
retake
rm render/*
render render/beauty 1 4
await . without-fog

render render/depth 1 4
await render only-here
rm render/depth.*
mkdir .snap/lost
fails 'render/depth.#.png: has been emptied since snapshot "only-here"' realmfs snapshot frames "$B/shot" lost
mv render moved
fails 'render: it has been moved since' realmfs snapshot frames . lost

shot staged 1-2
mkdir wip final
render wip/beauty 1 2
await . first
mv wip/* final
await . delivered

# With no snapshot of the first take, the files tell that they took the place of removed ones. So do their copies.
shot bare 1-4
# judged DIR VERDICT waits for word of the last close.
judged() {
  local report tries=0
  until [[ ${report-'"unfinished"'} != *'"unfinished"'* ]]; do
    ((++tries < 300))
    mkdir "$1/.snap/look"
    report=$(realmfs snapshot frames "$1" look ${since:+"$since"} --json 2>&1) || true
    rmdir "$1/.snap/look"
    sleep 0.1
  done
  [[ $report == *"\"verdict\": \"$2\""* ]] || { echo "line ${BASH_LINENO[*]}: $1: $report"; false; }
}
copies=0
both() { judged . "$1" && realmfs sync . "$B/copy$copies" && judged "$B/copy$copies" "$1"; }
afresh() { ((++copies)) && both "$1"; }
render beauty 4 4
rm beauty.4.png
retake
render beauty 1 4
since= judged . mixed
both complete
rm beauty.[12].png
render beauty 1 2
both mixed
retake
rm beauty.*
render beauty 1 4
render depth 1 4
both complete
render depth 3 3
afresh mixed

# The copy gets the directory of the frame that was kept last.
shot each 1-2
mkdir 000{1,2}
for n in 1 2 1; do cp "$A/bare/beauty.1.png" 000$n/beauty.png; done
mkdir "$B/each-copy"
realmfs sync 0001 "$B/each-copy/0001"
realmfs sync . "$B/each-copy"
judged "$B/each-copy" mixed

# A copy of half a second take mixes the first.
shot first 1-2
mkdir render ../fix
render render/beauty 1 2
render ../fix/beauty 1 1
realmfs sync ../fix render
judged . mixed

# A take that overwrites frames in place.
shot in-place 1-4
mkdir "$T/take"
render "$T/take/beauty" 1 4
overwrite() { for n; do dd if="$T/take/beauty.$n.png" of="beauty.$n.png" bs=$((10 * n)) conv=notrunc oflag=sync status=none; done; }
overwrite 1 2 3 4
judged . complete
overwrite 3 4
judged . mixed
retake
overwrite 1 2 3 4
judged . complete
overwrite 1
judged . mixed

# Only a snapshot of its former parent has the pass that a shot has lost.
since=
mkdir -p "$A/"{sq1/shot,sq2}
cd "$A"
realmfs snapshot range sq1/shot 1-2
render sq1/shot/beauty 1 2
render sq1/shot/depth 1 2
await sq1 whole
mv sq1/shot sq2
await sq2 moved
rmdir sq2/.snap/moved
rm sq2/shot/depth.*
mkdir sq2/.snap/lost
fails 'shot/depth.#.png: has been emptied since snapshot "_whole_' realmfs snapshot frames sq2 lost

# A new shot gets the name of one that lives on under another.
mkdir -p sq3/sh10
realmfs snapshot range sq3 1-2
render sq3/sh10/beauty 1 2
render sq3/sh10/fog 1 2
await sq3 whole
retake
mv sq3/sh10 sq3/sh15
mkdir sq3/sh10
render sq3/sh10/beauty 1 2
judged sq3/sh10 complete
since= judged sq3/sh10 mixed

# First takes whose tasks save twice, or reopen their frames to patch them.
shot twice 1-3
for n in 1 2 3; do
  render saved $n $n
  render saved $n $n
  render patched $n $n
  printf '\x89PNG' 1<>patched.$n.png
done
for pass in saved patched; do fails "$pass.#.png: written again 1-3" await . never; done
cd "$A"

# After a retry, a copy has the verdict of its original.
mkdir retried
realmfs snapshot range retried 1-4
for n in 1 2 1 2 3 4 3 4; do render retried/beauty $n $n; done
await retried look --mixed
realmfs sync retried retried-copy
await retried-copy look --mixed
verdict() { realmfs snapshot frames "$1" look >/dev/null 2>&1 && echo safe || echo refused; }
[[ $(verdict retried) == "$(verdict retried-copy)" ]]

# A patch keeps bytes of any age. Nor does a new mtime make a frame new.
stamp() { for n; do printf '\x89PNG' 1<>"beauty.$n.png"; done; }
shot stamped 1-4
render beauty 1 4
stamp 1 2 3 4
afresh mixed
retake
render beauty 1 2
stamp 3 4
both mixed
retake
render beauty 1 4
both complete
retake
render beauty 1 2
touch beauty.3.png
truncate -s +0 beauty.4.png
realmfs sync . ../touched
for top in . ../touched; do fails 'too old 3-4' realmfs snapshot create $top "$since" --when-complete --timeout 3s; done

# Takes that skip the bytes which are the same: a few, or most.
skipping() { for n in "${@:2}"; do dd if="$T/take/beauty.1.png" of="beauty.$n.png" bs="$1" skip=1 seek=1 conv=notrunc oflag=sync status=none; done; }
shot skipping 1-4
render beauty 1 3
head -c 30 beauty.1.png >beauty.4.png
skipping 25 4 # It goes on with a cut frame.
afresh mixed
retake
render beauty 1 4
skipping 8 1
skipping 60 2
both mixed
retake
skipping 8 1 2 3 4
both mixed
skipping 60 1 2
stamp 1 2 3 4
afresh mixed

# This half take leaves every frame saved twice.
shot evened 1-4
render beauty 1 2
retake
render beauty 1 4
await . first
render beauty 3 4
stamp 1 2 3 4
judged . mixed

# With no snapshot: that half take, tasks that save twice side by side, and half a take after test frames were cleared out.
saves() { shot "$1" 1-4 && for n in "${@:2}"; do render beauty "$n" "$n"; done; }
saves evened-bare 1 2 1 2 3 4 3 4
afresh mixed
saves side-by-side 1 1 2 2 3 4 3 4
judged . mixed
saves cleared 3 4
rm beauty.*
retake
render beauty 1 4
render beauty 1 2
judged . mixed

# A stamp reaches the copies of small frames as a rewrite of each, which is no whole take.
saves restamped 1 2 3 4 3 4
for name in half stamped; do
  [[ $name == half ]] || stamp 1 2 3 4
  await . $name --mixed
  realmfs sync .snap/$name "$B/by-snapshot"
  realmfs sync . "$B/live"
  await "$B/live" $name --mixed
done
judged "$B/by-snapshot" mixed
judged "$B/live" mixed

# A rollback takes half a take out of the copies too.
saves taken-back 1 2 3 4
await . first
render beauty 1 2
await . half --mixed
realmfs snapshot rollback . first --yes
await . restored
for name in first half restored; do realmfs sync .snap/$name "$B/taken-back-copy"; done
judged "$B/taken-back-copy" complete

# A live copy has had those frames replaced, whatever became of its source.
saves synced 1 2 3 4
await . first
render beauty 1 2
await . half --mixed
realmfs sync . "$B/synced-copy"
realmfs snapshot rollback . first --yes
realmfs sync . "$B/synced-copy"
judged . complete
judged "$B/synced-copy" mixed

# A sync from a copy without counts leaves the shot its own.
saves idle 1 2 3 4 1 2
cp -a . ../idle-saved
realmfs sync ../idle-saved .
judged . mixed
