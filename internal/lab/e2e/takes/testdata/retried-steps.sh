# A step that works in place is not done twice to a frame, however it writes that.
realmfs take begin "$shot" t1 --frames 1-2 --output 'grade=render/beauty.####.png'
cat >"$T/exchange.py" <<'EOF'
import ctypes, sys
HERE, EXCHANGE = -100, 2
sys.exit(ctypes.CDLL(None).renameat2(HERE, sys.argv[1].encode(), HERE, sys.argv[2].encode(), EXCHANGE))
EOF
for grade in 'cat $out >$T/copy && cp $T/copy $out' 'cp $out $out.new && mv $out.new $out' 'mv $out $out.old && cp $out.old $out && rm $out.old' 'exec 3<>$out; head -c 1 $T/old.png >&3' \
  'mv $out $out.old && cat $out.old >$out && rm $out.old' 'echo more >>$out' 'cp $out $out.new && python3 $T/exchange.py $out $out.new; rm $out.new'; do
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

# Nor does a step go over the last step's result, if both are requeued without the render.
realmfs take begin "$shot" t2 --frames 1-2 --output 'burn=render/beauty.####.png' --output 'grade=render/proxy.####.png'
burn='cp $out $out.new && mv $out.new $out'
grade=$burn'; cp $out $dir/proxy.$f.png'
task t2 1-2 'cp $T/noisy.png $out'
task t2 1-2 "$grade" --step grade
exits 7 '' task t2 1-2 "$burn"'; exit 7' --step burn
exits 125 'has been through this step already' task t2 1-2 "$grade" --step grade
task t2 1-2 'cp $T/noisy.png $out'
task t2 1-2 "$grade" --step grade
task t2 1-2 "$burn" --step burn
safe t2
