# One command skips the frames that exist, and then converts each in place.
begin t1
task t1 1-3 "$render"
cp "$T/new.png" "$A/assets/look.png"
begin t2
task t2 1-6 '[[ -e $out ]] || cp $look $out; cp $out $out.tmp; mv $out.tmp $out' || true
cmp -s "$shot"/render/beauty.000{1,6}.png || exits 1 '' realmfs take status "$shot" t2
exits 125 'could not read old frames such as "beauty.0001.png"' task t2 1-3 'cp $out $out.tmp && mv $out.tmp $out || true'
exits 125 'could not read' task t2 1-1 'cp $out $out.tmp && mv $out.tmp $out || true' --live "$B"
requeue t2 1-6 'written by another take'

# Nor does it help to rename the old frame, to patch it, or to convert it through one descriptor.
exits 125 '"old.tmp", which is not of its take' task t2 1-1 'mv $out $dir/old.tmp; cp $dir/old.tmp $out'
exits 125 'could not read' task t2 2-2 'head -c1 $look | dd of=$out conv=notrunc status=none; cp $out $T/copy && cp $T/copy $out || true'
exits 125 'could not read' task t2 3-3 'cat <>$out >$T/copy && cp $T/copy $out || true'

# Nor to take it out of the outputs' directories, under a wider live one. Old frames may still be put aside there.
mkdir "$shot/scratch"
for move in 'mv $out $x' 'ln $out $x; rm $out' 'mkdir $dir/d; mv $out $dir/d/old; mv $dir/d $x; x=$x/old'; do
  cp "$T/old.png" "$shot/render/beauty.0001.png"
  exits 125 'which is not of its take' task t2 1-1 "x=\$dir/../scratch/\$\$; $move; cp \$x \$out" --live "$there"
done
cp "$T/old.png" "$shot/render/beauty.0001.png"
task t2 1-1 'x=$dir/../scratch; mv $out $x/old; cp $look $out; mv $out $x/new; cp $x/new $out' --live "$there"

# A renderer that looks first finds no old frame, and does see those of its take.
task t2 1-6 'cmp -s $look $out || { [[ $f < 0004 ]] && cp $look $out; }; cmp $look $out'
safe t2
for f in {1..6}; do cmp "$T/new.png" "$shot/.snap/t2/render/beauty.000$f.png"; done

# That of a fix reads the frames on either side, and not the one that it is to replace.
realmfs take begin "$shot" t2b --fixes t2 --frames 3 >/dev/null
task t2b 3-3 'cat $dir/beauty.000[24].png >/dev/null && ! cat $out >/dev/null && cp $look $out'
safe t2b
