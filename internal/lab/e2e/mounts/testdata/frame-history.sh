# The evidence that needs a real cluster: a rollback's record, a subdirectory's own snapshot, and the range that a snapshot keeps.
render() { for n in $(seq "$2" "$3"); do base64 -d >"$1.$n.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; done; }
await() { realmfs snapshot create "$@" --when-complete --timeout 1m; }
mkdir -p "$A/shot/render"
cd "$A/shot"
realmfs snapshot range . 1-4
render render/beauty 1 2
mkdir .snap/begun
render render/beauty 2 4 # A task is tried again. The snapshot keeps a range by which it had only half.
await render approved

render render/fog 1 4
await . foggy
realmfs snapshot rollback . begun --yes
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

mkdir -p "$A/staged/"{wip,final}
cd "$A/staged"
realmfs snapshot range . 1-2
render wip/beauty 1 2
await . first
mv wip/* final
await . delivered

# With no snapshot of the first take, the files tell that they took the place of removed ones. So do their copies.
mkdir "$A/bare"
cd "$A/bare"
realmfs snapshot range . 1-4
# judged DIR VERDICT waits for word of the last close.
judged() {
  local report tries=0
  until [[ ${report-'"unfinished"'} != *'"unfinished"'* ]]; do
    ((++tries < 300))
    mkdir "$1/.snap/look"
    report=$(realmfs snapshot frames "$1" look --json 2>&1) || true
    rmdir "$1/.snap/look"
    sleep 0.1
  done
  [[ $report == *"\"verdict\": \"$2\""* ]] || { echo "$1: $report"; false; }
}
both() { judged . "$1" && realmfs sync . "$B/copy" && judged "$B/copy" "$1"; }
render beauty 4 4
rm beauty.4.png
render beauty 1 4
both safe
rm beauty.[12].png
render beauty 1 2
both mixed
rm beauty.*
render beauty 1 4
render depth 1 2
render depth 1 4 # A task is tried again.
both safe
render depth 3 3
rm -r "$B/copy"
both mixed

# The copy gets the directory of the frame that was kept last.
mkdir -p "$A/each/000"{1,2}
cd "$A/each"
realmfs snapshot range . 1-2
for n in 1 2 1; do cp "$A/bare/beauty.1.png" 000$n/beauty.png; done
mkdir "$B/each-copy"
realmfs sync 0001 "$B/each-copy/0001"
realmfs sync . "$B/each-copy"
judged "$B/each-copy" mixed

# A copy of half a second take mixes the first.
mkdir -p "$A/first/render" "$A/fix"
cd "$A/first"
realmfs snapshot range . 1-2
render render/beauty 1 2
render ../fix/beauty 1 1
realmfs sync ../fix render
judged . mixed

# A take that overwrites frames in place.
mkdir -p "$A/in-place" "$T/take"
cd "$A/in-place"
realmfs snapshot range . 1-4
render "$T/take/beauty" 1 4
overwrite() { for n; do dd if="$T/take/beauty.$n.png" of="beauty.$n.png" bs=$((10 * n)) conv=notrunc oflag=sync status=none; done; }
overwrite 1 2 3 4
judged . safe
overwrite 3 4
judged . mixed
overwrite 1 2
judged . safe
overwrite 1
judged . mixed

# Only a snapshot of its former parent has the pass that a shot has lost.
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
mv sq3/sh10 sq3/sh15
mkdir sq3/sh10
render sq3/sh10/beauty 1 2
judged sq3/sh10 safe

# First takes whose tasks save twice, or reopen their frames to patch them.
mkdir twice
realmfs snapshot range twice 1-3
for n in 1 2 3; do
  render twice/saved $n $n
  render twice/saved $n $n
  render twice/patched $n $n
  printf '\x89PNG' 1<>twice/patched.$n.png
done
judged twice safe
printf '\x89PNG' 1<>twice/patched.3.png
judged twice mixed

# After a retry, a copy has the verdict of its original.
mkdir retried
realmfs snapshot range retried 1-4
for n in 1 2 1 2 3 4 3 4; do render retried/beauty $n $n; done
await retried look --mixed
realmfs sync retried retried-copy
await retried-copy look --mixed
verdict() { realmfs snapshot frames "$1" look >/dev/null 2>&1 && echo safe || echo refused; }
[[ $(verdict retried) == "$(verdict retried-copy)" ]]

# A patch is no new take, and hides none.
stamp() { for n; do printf '\x89PNG' 1<>"beauty.$n.png"; done; }
afresh() { rm -r "$B/copy" && both "$1"; }
mkdir "$A/stamped"
cd "$A/stamped"
realmfs snapshot range . 1-4
render beauty 1 4
stamp 1 2 3 4
afresh safe
render beauty 1 2
stamp 1 2 3 4
both mixed

# Takes that skip the bytes which are the same: a few, or most.
skipping() { for n in "${@:2}"; do dd if="$T/take/beauty.1.png" of="beauty.$n.png" bs="$1" skip=1 seek=1 conv=notrunc oflag=sync status=none; done; }
mkdir "$A/skipping"
cd "$A/skipping"
realmfs snapshot range . 1-4
render beauty 1 3
head -c 30 beauty.1.png >beauty.4.png
skipping 25 4 # It goes on with a cut frame.
afresh safe
skipping 8 1
skipping 60 2
both mixed
skipping 8 3 4
both safe
skipping 60 1 2
stamp 1 2 3 4
afresh mixed

# Only a snapshot shows this half take, since it evens out the counts.
mkdir "$A/evened"
cd "$A/evened"
realmfs snapshot range . 1-4
render beauty 1 2
render beauty 1 4
await . first
render beauty 3 4
stamp 1 2 3 4
judged . mixed

# With no snapshot: that half take, tasks that save twice side by side, and half a take after test frames were cleared out.
saves() { mkdir "$A/$1" && cd "$A/$1" && realmfs snapshot range . 1-4 && for n in "${@:2}"; do render beauty "$n" "$n"; done; }
saves evened-bare 1 2 1 2 3 4 3 4
afresh mixed
saves side-by-side 1 1 2 2 3 4 3 4
judged . safe
saves cleared 3 4
rm beauty.*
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
judged "$B/taken-back-copy" safe

# One save of every frame since a snapshot: a stamp after the range has grown, and a take in place after half of one.
saves longer 1 2
stamp 1 2
render beauty 3 4
await . longer
stamp 1 2 3 4
judged . safe
skipping 8 1
await . half --mixed
skipping 8 4 3 2 1
await . whole
skipping 8 2 3 4
judged . mixed

# A sync from a copy without counts leaves the shot its own.
saves idle 1 2 3 4 1 2
cp -a . ../idle-saved
realmfs sync ../idle-saved .
judged . mixed
