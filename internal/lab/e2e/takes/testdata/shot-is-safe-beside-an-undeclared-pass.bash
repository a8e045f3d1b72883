# The depth is in no take, and lacks five frames.
realmfs snapshot range "$shot" 1-6
begin t1
task t1 1-6 "$render"
cp "$T/old.png" "$shot/render/depth.0001.png"
verdict 1 ''
verdict 1 'no take declares render/depth.####.png: missing 2-6'
verdict 0 'Safe to review' --ignore 'depth.*'
rmdir "$shot/.snap/t1"
realmfs take wait "$shot" t1
exits 1 'missing 2-6' realmfs snapshot frames "$shot" t1

# closed STATUS TEXT FLAG...: the verdict, once word of the last close has come.
closed() {
  for _ in {1..100}; do verdict "$@" 2>"$T/said" && return; [[ $(<"$T/said") == *'being written'* ]] || break; done
  cat "$T/said"
  return 1
}

# A whole pass does no harm, nor does what killed tasks have left. Half a second one does.
for f in 2 3 4 5 6; do cp "$T/old.png" "$shot/render/depth.000$f.png"; done
for f in 1 2; do cp "$T/old.png" "$shot/render/beauty.000$f.png.tmp"; done
realmfs snapshot range "$shot/render" 1-6
closed 0 'Safe to review'
cp "$T/new.png" "$shot/render/depth.0001.png"
closed 1 'written again 1'
verdict 0 'Safe to review' --mixed

# A cancelled take's output is given up, until it has frames from elsewhere.
realmfs take begin "$shot" fog --frames 1-6 --output 'render/fog.####.png' >/dev/null
task fog 1-2 'cp $T/old.png $dir/fog.$f.png'
realmfs take cancel "$shot" fog
verdict 0 'Safe to review' --mixed
cp "$T/old.png" "$shot/render/fog.0003.png"
closed 1 'fog.####.png: missing 4-6' --mixed
rm "$shot"/render/fog.*

# It gives up only the frames that it has declared.
realmfs take begin "$shot" mist --frames 1 --output 'render/mist.####.png' >/dev/null
realmfs take cancel "$shot" mist
cp "$T/old.png" "$shot/render/mist.0002.png"
closed 1 'mist.####.png: missing 1, 3-6' --mixed
realmfs take begin "$shot" mist2 --frames 1-6 --output 'render/mist.####.png' >/dev/null
realmfs take cancel "$shot" mist2
verdict 1 'mist.####.png: missing 1, 3-6' --mixed
rm "$shot"/render/mist.*

# A shot in the shot goes by its own takes.
mkdir "$shot/insert"
realmfs take begin "$shot/insert" i1 --frames 1-6 --output 'b.#.png' >/dev/null
verdict 1 'the shot "insert" in it is not safe: take i1: b.#.png 1-6: missing' --mixed
for f in {1..6}; do cp "$T/old.png" "$shot/insert/b.$f.png"; done
realmfs take accept "$shot/insert" i1 --frames 1-6 --by-hand
verdict 0 'Safe to review' --mixed
