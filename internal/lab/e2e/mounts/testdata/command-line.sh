mkdir "$A/shot"
cd "$A/shot"
for f in a b c; do echo one >$f; done

# DIR/.snap/NAME stands for PATH NAME.
is 'Created .snap/first' realmfs snapshot create .snap/first
for f in a b c; do echo two >$f; done
realmfs snapshot create "$B/shot/.snap/second/"
is $'changed   a\nchanged   b\nchanged   c\n3 changed.' realmfs snapshot diff .snap/first .snap/second
is 'Held .snap/first' realmfs snapshot hold .snap/first
realmfs snapshot list-all --metas "$METAS" >"$T/all"
grep "/${A##*/}/shot/.snap/first .* 12 B  *held" "$T/all"
realmfs snapshot release .snap/first
realmfs snapshot clone ../shot/.snap/first ../copy
is one cat ../copy/a

fails 'd: it did not exist then' realmfs snapshot rollback a d first --yes
is two cat a
is 2 grep -c 'To undo that' <(echo y | realmfs snapshot rollback a c first)
is $'one\ntwo\none' cat "$B"/shot/{a,b,c}
realmfs snapshot delete .snap/first --yes

fails 'Usage: realmfs snapshot frames PATH NAME' realmfs snapshot frames .
fails 'did you mean rollback?' realmfs snapshot rolback . first
fails 'did you mean remove?' realmfs snapshot schedule remov
