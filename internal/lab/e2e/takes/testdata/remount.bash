# What a task has read outlasts a remount.
realmfs take begin "$shot" fog --frames 1-6 --output 'render/fog.####.png'
begin t1
task t1 1-6 "$render"
realmfs take begin "$shot" comp --frames 1 --input "$shot/render@t1" --output 'comp/comp.####.png'
composite='cp $out $dir/../comp/comp.$f.png'
held comp 1-1 '[[ -e $dir/fog.$f.png ]]' "$composite"
realmfs remount "${B%/*}"
ends 125 'had not delivered'
held comp 1-1 : "$composite"
realmfs remount "${B%/*}"
ends 0 'is safe to review'
