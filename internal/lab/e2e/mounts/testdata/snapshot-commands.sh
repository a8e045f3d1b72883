mkdir -p "$A/shot/sub"
echo one >"$A/shot/frame"
is "$B/shot has no snapshots." realmfs snapshot list "$B/shot"
is '[]' realmfs snapshot list "$B/shot" --json
is "Created $B/shot/.snap/review" realmfs snapshot create "$B/shot" review --flush 2s
is one cat "$A/shot/.snap/review/frame"
path=$(env -C "$A/shot" realmfs snapshot create . --json | sed -n 's/.*"path": "\(.*\)",/\1/p')
is one cat "$B/shot/$path/frame"
is $'NAME\nreview\n'"${path##*/}" cut -d' ' -f1 <(realmfs snapshot list "$A/shot")
is 2 grep -c '"inherited": true' <(realmfs snapshot list "$A/shot/sub" --json)

fails 'of that name already' realmfs snapshot create "$A/shot" review
for name in _x a/b . ''; do fails 'a name must not' realmfs snapshot create "$A/shot" "$name"; done
fails 'not a directory in a realmfs mount' realmfs snapshot create "$T"
fails 'not a directory' realmfs snapshot create "$A/shot/frame"
fails 'no such file' realmfs snapshot list "$A/none"
fails 'give the live directory' realmfs snapshot create "$A/shot/.snap/review" x
fails 'none of that name' realmfs snapshot delete "$A/shot" none --yes
fails 'of an ancestor' realmfs snapshot delete "$A/shot/sub" "_review_$(stat -c %i "$A/shot")" --yes

fails 'pass --yes' realmfs snapshot delete "$A/shot" review </dev/null
fails 'pass --yes' realmfs snapshot delete "$A/shot" review <<<n
realmfs snapshot delete "$A/shot" review <<<y
realmfs snapshot delete "$B/shot" "${path##*/}" --yes --json | grep '"sequence"'
is '' ls "$A/shot/.snap"
