# Needs: root jq
# 'realmfs pin' without a snapshot's name.
cp "$(command -v realmfs)" "$T/realmfs"
PATH=$T:$PATH
mkdir -p "$A"/{assets/sub,other,'at@sign'}
echo one >"$B/assets/sub/t"
echo unread >"$B/other/unread"
pins() { realmfs pins list --metas "$METAS" --json | jq --argjson dir "$(stat -c %i "$1")" '.[] | select(.dir == $dir).sequence'; }

# It takes only the right to read, and shows in no list of snapshots.
is one as 1001 realmfs pin "$A/assets" -- cat "$A/assets/sub/t"
is '' ls "$A/assets/.snap"
realmfs pin "$A/at@sign/" -- true

# Each task has all that was confirmed before it, and nothing later.
for text in two three; do
  echo $text >"$B/assets/sub/t"
  is "$text $text" realmfs pin "$A/assets" -- sh -c 'echo late >"$B/assets/sub/t"; cd "$A/assets"; echo $(cat sub/t) $(realmfs pin sub -- cat sub/t)'
done
is late realmfs pin "$A/assets" -- sh -c 'rm -r "$B/assets" && cat "$A/assets/sub/t"'

# Saves in a live directory leave the pin around it shared, but not with a task that would read them from it.
mkdir -p "$A/show/renders"
for frame in 1 2 3; do realmfs pin "$A/show" --live "$A/show/renders" -- cp "$B/other/unread" "$A/show/renders/$frame"; done
is 1 wc -l < <(pins "$A/show")
is unread realmfs pin "$A/show" -- cat "$A/show/renders/3"

# A task can sync between its directories, unless one is inside the other.
realmfs pin "$A/other" --live "$A/show" -- sh -ec 'cd "$A/show"; realmfs sync "$A/other" first; realmfs sync first second' >/dev/null
is unread cat "$B/show/second/unread"
fails 'inside the other' realmfs pin "$A/show" --live "$A/show/renders" -- realmfs sync "$A/show" "$A/show/renders/all"

# Mounts share a pin, which an administrator can see and break. The next task then takes another.
number=$(realmfs pin "$B/other" -- stat -c %i "$B/other")
is "$number" realmfs pin "$A/other" -- stat -c %i "$A/other"
[[ $(realmfs pins --metas "$METAS") == */other* ]]
realmfs pins break --metas "$METAS" "$(pins "$A/other")"
is '' pins "$A/other"
fails 'there is no pin 1:' realmfs pins break --metas "$METAS" 1
is unread realmfs pin "$A/other" -- cat "$A/other/unread"

for pin in $(realmfs pins --metas "$METAS" --json | jq '.[].sequence'); do
  realmfs pins break --metas "$METAS" "$pin" || true # It may just have gone by itself.
done
