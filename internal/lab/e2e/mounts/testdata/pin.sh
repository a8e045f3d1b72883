# Needs: root
# What a pinned command sees, and how it ends.
mkdir -p "$A"/{assets/tex,out,other,software/v1,software/v2}
echo old >"$A/assets/tex/t"
echo other >"$A/other/f"
printf '#!/bin/sh\necho one\n' >"$A/software/v1/tool"
chmod +x "$A/software/v1/tool"
ln -s v1 "$A/software/current"
mkdir "$A/.snap/all" "$A/assets/.snap/own"
echo newer >"$B/assets/tex/t"
mkdir "$B/assets/tex/.snap/inner"
echo live >"$B/assets/tex/t"

is old realmfs pin "$A/assets@own" -- cat "$A/assets/tex/t"
is old realmfs pin "$A/assets/.snap/own" -- cat "$A/assets/tex/t"
is old realmfs pin "$A/assets/tex@all" -- cat "$A/assets/tex/t"
is live cat "$A/assets/tex/t"
fails 'Read-only' realmfs pin "$A/assets@own" -- touch "$A/assets/new"
realmfs pin "$A/assets@own" --live "$A/out" -- cp "$A/assets/tex/t" "$A/out/frame"
is old cat "$B/out/frame"

# What is not named is refused aloud, even if the command passes over that.
fails 'Permission denied' realmfs pin "$A/assets@own" -- cat "$A/other/f"
fails 'Permission denied' realmfs pin "$A/assets@own" -- ls "$A"
fails 'Permission denied' realmfs pin "$A/assets@own" -- mkdir "$A/frames"
realmfs pin "$A/assets@own" -- sh -c 'test -e "$A/other/f"; ls -ld "$A" >/dev/null' 2>"$T/said"
is "realmfs: the command was refused \"$A/other\", which is neither pinned nor --live" cat "$T/said"

# Working directories.
(cd "$A/assets/tex" && is "old $A/assets/tex old" realmfs pin ..@own --live ../../out -- sh -c 'echo $(cat t) $(pwd -P) $(cat ../../out/frame)')
(cd "$A" && is old realmfs pin assets@own -- cat assets/tex/t)
(cd "$A/other" && fails 'working directory' realmfs pin "$A/assets@own" -- true)

# Nesting. The last live directory is younger than the snapshot around it.
is newer realmfs pin "$A/assets/tex@inner" "$A@all" -- cat "$A/assets/tex/t"
is 'old old' realmfs pin "$A@all" --live "$A/out" -- sh -c 'echo $(cat "$A/out/frame" "$A/assets/tex/t")'
is 'other old' realmfs pin "$A/assets/tex@all" --live "$A" -- sh -c 'echo $(cat "$A/other/f" "$A/assets/tex/t"); echo made >"$A/assets/made"'
is made cat "$B/assets/made"
mkdir -p "$A/assets/cache/sim"
is old realmfs pin "$A@all" --live "$A/assets/cache/sim" -- sh -c 'ls -lR "$A" >/dev/null; cat "$A/assets/tex/t"; echo 1 >"$A/assets/cache/sim/1"'
is 1 cat "$B/assets/cache/sim/1"
is "$A/assets/cache/sim/1" realmfs pin "$A@all" --live "$A/assets/cache/sim" -- find "$A" -name 1

# A link on the way stays as it was, and the command is found among the pinned files.
export SWITCH='ln -sfn v2 "$B/software/current"; "$A/software/current/tool"; ln -sfn v1 "$B/software/current"'
is one realmfs pin "$A/software/current@all" -- sh -c "$SWITCH"
is one realmfs pin "$A/software/current@all" --live "$A" -- sh -c "$SWITCH"
rm "$A/software/v1/tool"
PATH=$PATH:$A/software/v1 is one realmfs pin "$A/software@all" -- tool

# So does one that the snapshot around it has with another target, as a directory, or not at all.
echo two >"$A/software/v2/version"
ln -sfn v2 "$A/software/current"
ln -s v2 "$A/software/next"
mv "$A/software/v1" "$A/software/first" && ln -s v2 "$A/software/v1"
for link in current next v1; do
  for how in '' --live; do
    is two realmfs pin "$A/software@all" $how "$A/software/$link" -- cat "$A/software/$link/version"
  done
done
is "$A/software/v1" realmfs pin "$A/software@all" "$A/software/v1" -- find "$A/software" -name v1 -type l

# beside ARGUMENT... starts a pinned shell. ask runs a line in it, and finish gives its status.
beside() { coproc TASK { exec realmfs pin "$@" -- bash 2>"$T/said"; } && task=$TASK_PID && is up ask 'echo up'; }
ask() { echo "echo \$({ $1; } 2>&1)" >&"${TASK[1]}" && read -r line <&"${TASK[0]}" && echo "$line"; }
finish() { echo 'exit 0' >&"${TASK[1]}" && wait "$task"; }

# Another client publishes by renaming, and this machine finds out.
for outer in "--live=$A" "$A@all"; do
  beside "$outer" "$A/assets@own" "$A/assets/tex@inner" --live "$A/assets/cache"
  mv "$B/assets" "$B/former"
  mkdir -p "$B/assets/tex"
  echo published >"$B/assets/tex/t"
  is published cat "$A/assets/tex/t"
  is live cat "$A/former/tex/t"
  is "newer 1 $A/assets" ask 'cd "$A/assets" && cat tex/t cache/sim/1 && pwd -P'
  finish
  rm -r "$B/assets"
  mv "$B/former" "$B/assets"
done

# Once a live directory has been replaced, its path leads to none of its files. Reading the pinned ones still succeeds.
replaced() {
  mkdir -p "$A"/{shot,next}/{plates,render} && echo plate >"$A/shot/plates/plate" && echo old | tee "$A"/shot/{,render/}status >/dev/null
  beside "${@:4}"
  ask 'cat "$A/shot/render/status"' >/dev/null
  mv "$B/shot" "$B/trash" && mv "$B/next" "$B/shot"
  got=$(ask "$1") status=0
  finish || status=$?
  [[ $got == *$2 && $status == "$3" && ! -e $B/trash/render/frame && $(stat -c %a "$B/trash") == 755 ]] || { echo "$*: got '$got' and $status" >&2; return 1; }
  ((status == 0)) || grep -q 'was moved, replaced or removed' "$T/said"
  rm -r "$B/shot" "$B/trash"
}
replaced 'cat "$A/shot/plates/plate"' plate 0 "$A/shot/plates" --live "$A"
for use in 'cat "$A/shot/status"' 'ls "$A/shot"' 'touch "$A/shot/render/frame"'; do
  replaced "$use" 'Stale file handle' 125 "$A/shot/plates" --live "$A"
done
replaced 'chmod 700 "$A/shot"' 'Input/output error' 125 "$A/shot/plates" --live "$A"
replaced 'touch "$A/shot/render/frame"' 'Stale file handle' 125 --live "$A/shot/render"
replaced 'touch "$A/shot/render/frame"' 'Input/output error' 125 "$A/shot" --live "$A/shot/render"

# A working directory that another client moves stays among the task's live files.
mkdir -p "$A"/out/{rendering/shot,done}
beside "$A/assets@own" --live "$A"
echo 'cd "$A/out/rendering/shot"' >&"${TASK[1]}"
is shot ask 'ls ..'
mv "$B/out/rendering/shot" "$B/out/done"
is "shot $A/out/done/shot old" ask 'ls .. && env pwd -P && cat ../../../assets/tex/t'
finish

# A snapshot that is deleted gives errors that no program takes for a missing file, and fails the task.
mkdir "$B/assets/.snap/doomed"
beside "$A/assets@doomed"
rmdir "$A/assets/.snap/doomed"
[[ $(ask 'cat "$A/assets/tex/t"') == *'Stale file handle' ]]
status=0
finish || status=$?
is 125 echo $status
grep -q 'snapshot was deleted' "$T/said"

# Exit statuses, descriptors and signals.
status() { "$@" 2>/dev/null && echo 0 || echo $?; }
pin=(realmfs pin "$A/assets@own" --live "$A/out" --)
is 7 status "${pin[@]}" sh -c 'exit 7'
is 127 status "${pin[@]}" no-such-program
is 126 status "${pin[@]}" "$A/assets/tex/t"
is 137 status "${pin[@]}" sh -c 'kill -KILL $$'
is 138 status "${pin[@]}" sh -c 'kill -USR1 $$'
is three "${pin[@]}" sh -c 'cat <&3' 3<<<three
is 9 status "${pin[@]}" sh -c 'trap "exit 9" USR1; kill -USR1 $PPID; while :; do sleep 0.01; done'
is 143 status "${pin[@]}" sh -c 'sleep 1000 & kill -TERM $PPID; wait'
(trap '' HUP && is 0 status "${pin[@]}" sh -c 'kill -HUP $$')

# A child that outlives the command still belongs to the task.
"${pin[@]}" sh -c '(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; sleep 0.2; echo late >"$A/out/late") &' >/dev/null
is late cat "$B/out/late"

# One that 'realmfs pin' has had from its start does not, such as the reader of its log.
cat >"$T/logged" <<'END'
exec > >(cat >/dev/null)
exec "$@"
END
timeout -s KILL 120 bash "$T/logged" "${pin[@]}" sh -c '(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; sleep 0.2; echo later >"$A/out/late") &'
is later cat "$B/out/late"

fails 'after --' realmfs pin "$A/assets@own" true
fails 'name a directory' realmfs pin -- true
fails "no snapshot's name" realmfs pin "$A/assets@" -- true
fails 'is empty' realmfs pin --live '' -- true
fails 'no snapshot called "typo"' realmfs pin "$A/assets@typo" -- true
fails 'no such file' realmfs pin "$A/typo@all" -- true
fails 'not a directory' realmfs pin "$A/other/f@all" -- true
fails 'not a directory in a realmfs mount' realmfs pin "$T" -- true
fails 'named twice' realmfs pin "$A/assets@own" --live "$A/assets" -- true
