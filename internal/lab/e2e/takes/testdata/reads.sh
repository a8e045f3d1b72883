# Frames are outdated by what their tasks have read, and by nothing else.
layer() { realmfs take begin "$shot" "$1" --frames 1-4 --input "$shot" --output "render/${1%%[0-9]*}.####.png" >/dev/null; }
draw() { task "$1" "$2" 'cp $T/'"${3:-old}"'.png $dir/'"${1%%[0-9]*}"'.$f.png'; }
comp() { realmfs take begin "$shot" "$1" --frames 1-4 --input "$shot/render${2:-}" --output 'comp/comp.####.png' >/dev/null; }
fix_comp() { realmfs take begin "$shot" "$1" --fixes "$2" --frames "$3" --input "$shot/render" >/dev/null; }
composite='cp $dir/fg.$f.png $dir/../comp/comp.$f.png'

# Layers beside their scene begin side by side, and do not outdate each other.
layer fg1
layer bg1
draw bg1 1-2
draw fg1 1-4

# A comp of one layer can begin while the other is unfinished. Its task fails if it reads or misses that one.
exits 1 '' task bg1 3-3 'cp $T/noisy.png $dir/bg.$f.png; exit 1'
rmdir "$shot/.snap/fg1"
realmfs take wait "$shot" fg1
comp c1 @fg1
for try in first second; do
  exits 125 '"render/bg.0004.png", which take "bg1" had not delivered' task c1 4-4 'cat $dir/bg.$f.png >/dev/null; '"$composite"
done
exits 125 '"render/bg.0003.png", which take "bg1" had not delivered' task c1 3-3 'cat $dir/bg.$f.png >/dev/null; '"$composite"
task c1 3-4 :
requeue c1 1-4 'before that was delivered'
task c1 1-2 "$composite"
task c1 3-4 "$composite"
draw bg1 3-4
verdict 0 'Safe to review'
layer bg2
draw bg2 1-4
touch "$shot/render/fg.0001.png"
verdict 0 'Safe to review'

# All the frames of the task that has read a mended frame are outdated, in copies too. A fix of those will do.
draw fg1 2-2 new
requeue c1 1-2 'it has read render/fg.0002.png'
verdict 1 '"c1" is outdated'
realmfs sync "$shot" "$B/copy"
exits 1 'Requeue: 1-2' realmfs take status "$B/copy" c1
fix_comp c1b c1 1-2
task c1b 1-2 "$composite"
verdict 0 'Safe to review'
realmfs sync "$shot" "$B/copy"
realmfs take status "$B/copy" c1b
cp "$T/new.png" "$shot/render/fg.0004.png"
realmfs take accept "$shot" fg1 --frames 4 --by-hand
requeue c1b 3-4 outdated

# A later step depends on what the earlier one has read, and a frame that a retry skips on what its writer has.
realmfs take begin "$shot" c2 --frames 1-4 --input "$shot/render" --output 'grade=comp/comp.####.png'
grade='cat $dir/../comp/comp.$f.png >/dev/null; cp $T/new.png $dir/../comp/comp.$f.png'
for f in 1 2 3 4; do task c2 $f-$f "$composite"; task c2 $f-$f "$grade" --step grade; done
safe c2
draw fg1 3-3 new
requeue c2 3 outdated
comp c3
exits 1 '' task c3 1-1 "$composite; exit 1"
task c3 1-1 :
task c3 2-4 "$composite"
safe c3
draw fg1 1-1 new
requeue c3 1 outdated

# A task without a record, as those of earlier releases, may have read all of its inputs.
comp c4
task c4 1-4 "$composite"
printf -v id %016x "$(jq -r .id "$shot/.takes/c4")"
rm "$shot/.takes/.reads/$id"-*
touch "$shot"/render/*
verdict 0 'Safe to review'
realmfs sync "$shot" "$B/copy"
realmfs take status "$B/copy" c4
draw bg2 1-1 new
requeue c4 1-4 'was not recorded'
rmdir "$shot/.snap/c4"
exits 1 'has no snapshot after' realmfs take wait "$shot" c4 --timeout 0s
task c4 1-4 "$composite"
verdict 0 'Safe to review'

# A frame that is read through a .snap counts too, as does a take that is cancelled afterwards.
realmfs take begin "$shot" glow1 --frames 1 --output 'render/glow.####.png'
mkdir "$shot/render/.snap/evening"
task glow1 1-1 'cp $dir/.snap/evening/bg.$f.png $dir/glow.$f.png'
safe glow1
realmfs take cancel "$shot" bg2
requeue glow1 1 'of take "bg2", which has been cancelled'

# A layer that a task misses in a listing counts too, and so does one that the kernel has been told is absent.
layer mist1
layer rim1
draw rim1 1-4
comp c5 @rim1
exits 125 'which take "mist1" had not delivered' task c5 1-1 'ls $dir >/dev/null; '"$composite"
realmfs pin "$there/render@rim1" -- test ! -e "$there/render/mist.0001.png"
exits 125 'which take "mist1" had not delivered' task c5 1-1 '[[ -e $dir/mist.$f.png ]]; '"$composite"
