# A comp reads the frames of a take, without naming that take's snapshot.
comp() { realmfs take begin "$shot" "$1" --frames 1-6 --input "$shot/render$2" --output 'comp/comp.####.png'; }
composite='cp $out $dir/../comp/comp.$f.png'
begin t1
task t1 1-6 "$render"
mkdir "$shot/.snap/monday"
comp c1 ''
task c1 1-6 "$composite"
verdict 0 'Safe to review'

# It cannot begin on half a take.
begin t2
task t2 1-3 'cp $T/new.png $out'
mkdir "$shot/.snap/half"
exits 2 'take "t2", which is not safe' comp c2 ''
task t2 4-6 'cp $T/new.png $out'
exits 2 'take "t2", which is not safe' comp c2 @half
[[ ! -e $shot/.takes/c2 ]]

# The next take outdates it.
verdict 1 '"c1" is outdated'
comp c2 @monday
task c2 1-6 "$composite"
verdict 1 '"c2" is outdated'
comp c3 ''
task c3 1-6 "$composite"
verdict 0 'Safe to review'

# A render that has the whole shot as its input does not depend on the comp.
realmfs take begin "$shot" t3 --frames 1-6 --input "$shot" --output 'render/beauty.####.png'
task t3 1-6 'cp $T/old.png $out'
comp c4 ''
task c4 1-6 "$composite"
verdict 0 'Safe to review'
