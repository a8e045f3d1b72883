# Who may write only beside a shot has no say in it.
mkdir -m 1777 "$A/projects"
shot=$A/projects/shot there=$B/projects/shot
mkdir "$shot" "$shot/scene"
begin t1
task t1 1-6 "$render"
as 1503 realmfs take begin "$A/projects" hers --frames 1-6 --output 'shot/render/beauty.####.png'
verdict 0 'Safe to review'
exits 0 Complete realmfs snapshot frames "$shot/render" look-1 --range 1-6
as 1503 touch "$A/projects/.takes/notes"
verdict 0 'Safe to review'

# The farm's user may write only where the frames go. Her tasks' reads are recorded all the same.
chmod 777 "$shot/render"
for layer in fg bg; do realmfs take begin "$shot" $layer --frames 1 --input "$shot" --output "render/$layer/f.#.txt"; done
for layer in fg bg; do as 1502 realmfs pin --take "$there@$layer" --frames 1 -- cp "$there/render/beauty.0001.png" "$there/render/$layer/f.1.txt"; done
verdict 0 'Safe to review'

# A step that only patches a frame leaves it made from what the first has read.
realmfs take begin "$shot" comp --frames 1-2 --input "$shot/render" --output 'tag=comp/c.####.txt'
for f in 1 2; do
  task comp $f-$f 'cp $out $dir/../comp/c.$f.txt'
  task comp $f-$f 'echo tag >>$dir/../comp/c.$f.txt' --step tag
done
task t1 1-1 "$render"
requeue comp 1 outdated
requeue fg 1 outdated

# A task fails that misses a frame of a shot below its input.
mkdir -p "$A/library/smoke"
realmfs take begin "$A/library/smoke" sim --frames 1 --output 'cache/s####.vdb'
begin t2 --input "$A/library"
exits 125 'which take "sim" had not delivered' task t2 1-1 '[[ -e $B/library/smoke/cache/s$f.vdb ]]; '"$render"

# What an older take has outside a shortened range is not mixed with the new one.
for name in t2 comp fg bg; do realmfs take cancel "$shot" $name; done
realmfs take begin "$shot" short --frames 1-3 --input "$A/assets" --output 'render/beauty.####.png'
task short 1-3 "$render"
verdict 1 'is no fix of take "t1"'
realmfs snapshot range "$shot" 1-3
verdict 0 'Safe to review'
