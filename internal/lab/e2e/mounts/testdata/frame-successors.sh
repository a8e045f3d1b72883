# What a directory, or a file of another shard, knows of those that had its name.
base64 -d >"$T/frame.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==
render() { for pass; do mkdir -p "$(dirname "$pass")" && cp "$T/frame.png" "$pass.1.png" && cp "$T/frame.png" "$pass.2.png"; done; }
# judged DIR VERDICT [TEXT] waits for word of the last close.
judged() {
  local report tries=0
  until [[ ${report-} && $(tr -d ' \n' <<<"$report") != *'"open":[['* ]]; do
    ((++tries < 300))
    mkdir "$1/.snap/look"
    report=$(realmfs snapshot frames "$1" look ${since:+"$since"} --json 2>&1) || true
    rmdir "$1/.snap/look"
    sleep 0.1
  done
  [[ $report == *"\"verdict\": \"$2\""*"${3-}"* ]] || { echo "line ${BASH_LINENO[0]}: $1 is not $2: $report"; false; }
}
# retake makes the checks that follow give --since.
retake() { since=--since=@$(date +%s.%N); }
cd "$A"
realmfs snapshot range . 1-2

# Frames that are removed or put aside with their directories. No snapshot has them.
anew() { for n; do rm -rf "each/000$n" && mkdir -p "each/000$n/left" && cp "$T/frame.png" "each/000$n/left/beauty.png"; done; }
anew 2
rm -r each/0002 # It was a test.
retake
anew 1 2
since= judged each mixed
judged each complete
retake
rm -r each
anew 1 2 1
judged each mixed
realmfs sync each copy
judged copy mixed
retake
rm -r each
anew 1
mkdir each/0002
bash -c 'exec 3>"$0"; printf "\x89PNG" >&3; kill -9 $$' each/0002/beauty.png || true
anew 2 # A killed task is tried again.
judged each complete
retake
mv each/0001/left left.old
anew 1 2
judged each complete
mv each/0002 0002.old
anew 2
judged each mixed
rm -r each copy ./*.old
retake
anew 1 2
realmfs snapshot create each first "$since" --when-complete --timeout 1m
anew 1
for frame in each/*/left/beauty.png; do printf '\x89PNG' 1<>"$frame"; done
judged each mixed

# Frames that come from directories of other shards, and replace the old ones or follow their removal.
mkdir scratch{1..12}
deliver() { cp "$T/frame.png" "$1/part" && mv "$1/part" "$2"; }
for n in 1 2 3; do
  mkdir "over$n" "after$n"
  for shot in "over$n" "after$n"; do
    since=
    deliver scratch11 "$shot/beauty.1.png"
    deliver scratch12 "$shot/beauty.2.png"
    judged "$shot" complete
    retake
    for step in 1:unfinished 2:complete 1:mixed; do
      [[ $shot == over* ]] || rm "$shot/beauty.${step%:*}.png"
      deliver "scratch$((n + 9))" "$shot/beauty.${step%:*}.png"
      judged "$shot" "${step#*:}"
    done
  done
done
since=

# A directory with one pass less takes the place of the checked one, or of its parent.
mkdir -p show/sq
cd show
mkdir .snap/before
render {remade/render,swapped,other,renumbered,undone}/beauty
mkdir .snap/begun{1..26} # They fill a page.
render {remade/render,swapped,renumbered,undone}/depth
realmfs snapshot create . whole --when-complete --timeout 1m
rm -r remade swapped
mkdir remade && rmdir remade
mv other swapped
mv renumbered later
rm -r later
retake
render {remade/render,renumbered}/beauty
lost='depth.#.png: has been emptied since snapshot \"_whole_'
for top in remade remade/render swapped; do judged $top unfinished "$lost"; done
judged renumbered complete
since=
mv remade sq
for top in sq sq/remade sq/remade/render; do judged $top unfinished "$lost"; done
render {sq/remade/render,swapped}/depth
for top in sq sq/remade/render swapped; do judged $top mixed; done

# A rollback brings a removed directory back with its past, and takes another away for good.
rm -r undone
realmfs snapshot rollback . whole --yes
judged undone complete
rm undone/depth.*
judged undone unfinished "$lost"
realmfs snapshot rollback . before --yes
retake
render undone/beauty
judged undone complete
since=

# A staging directory is made anew for each shot. The snapshot's name is like that of a draft.
render incoming/first kept/{beauty,depth}
realmfs snapshot create . draft-20270109143000123456789 --when-complete --timeout 1m --ignore remade --ignore other --ignore swapped --ignore renumbered --ignore sq --ignore undone
mkdir sh010 && mv incoming/* sh010 && rmdir incoming
render incoming/second
mv incoming sh020
judged sh020 complete
rm kept/depth.*
judged kept unfinished 'has been emptied'

# A clone takes a removed shot's name.
mkdir -p "$A/moves" && cd "$A/moves"
render {cloned,current,first,second,shot/{a,b,c/d},deep/render}/{beauty,depth} {next,third,new/render}/beauty stage/early
approve() { realmfs snapshot create "$@" --when-complete --timeout 1m; }
approve . whole
for top in next new/render; do approve $top approved; done
rm -r cloned
realmfs snapshot clone next approved cloned
judged cloned unfinished "$lost"

# A snapshot keeps its verdict when its directory, or one above, takes a removed one's path.
rm -r current deep
mv next current
mv new deep
for top in current deep/render; do
  realmfs snapshot frames $top approved
  judged $top unfinished "$lost"
done

# So it does when that leaves the path, and the loss goes along.
rm -r shot
render shot/{a,b,c/d}/beauty
for top in shot/{a,b,c/d}; do approve $top lacking --ignore 'depth.*' --mixed; done
mv shot/a shot/final
mv shot/c out
mv shot renamed
mv renamed/b renamed/final out
rmdir renamed
for top in out/{final,b,d}; do
  fails 'has been emptied' realmfs snapshot frames $top lacking
  judged $top unfinished "$lost"
  render $top/depth
  judged $top mixed
done

# One snapshot has three forerunners of a directory. Each is compared.
render second/fog
approve second own && rmdir second/.snap/own
mkdir .snap/three
rm -r first second third
render first/{beauty,depth}
mv first second
mv second third
judged third unfinished 'fog.#.png: has been emptied'

# What was refused under a staging name stays so.
mkdir delivered && mv stage/* delivered && rmdir stage
render stage/late
approve stage staged --ignore 'early.*' --mixed
mv stage sh030
fails 'has been emptied' realmfs snapshot frames sh030 staged
judged sh030 complete

# A directory keeps its name as it leaves a staging directory.
render job/render/{beauty,depth}
mkdir .snap/four
mkdir sh040 sh050 && mv job/render sh040 && rmdir job
retake
render job/render/beauty
mv job/render sh050
judged sh050 complete
