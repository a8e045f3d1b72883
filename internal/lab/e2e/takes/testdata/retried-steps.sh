# A step that works in place is not done twice to a frame, however it writes that.
realmfs take begin "$shot" t1 --frames 1-2 --output 'grade=render/beauty.####.png'
for grade in 'cat $out >$T/copy && cp $T/copy $out' 'cp $out $out.new && mv $out.new $out' 'mv $out $out.old && cp $out.old $out && rm $out.old' 'exec 3<>$out; head -c 1 $T/old.png >&3'; do
  rm -f "$shot"/render/*
  task t1 1-2 'cp $T/noisy.png $out'
  exits 7 '' task t1 1-2 "$grade"'; exit 7' --step grade
  exits 125 'has been through this step already' task t1 1-2 "$grade; true" --step grade
  exits 1 'not safe' realmfs take status "$shot" t1
done

# A retry may look at its earlier result and keep it. A requeue of all the steps mends the others.
task t1 1-2 'cp $T/noisy.png $out'
exits 7 '' task t1 1-2 'cp $T/new.png $out; exit 7' --step grade
task t1 1-2 'cmp -s $out $T/new.png || cp $T/new.png $out' --step grade
safe t1
