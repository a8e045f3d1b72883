# An input's snapshot stays the same one, whatever takes its name further up, and also at a mirror.
begin t1
task t1 1-6 "$render"
realmfs take begin "$shot" comp --frames 1-6 --input "$shot/render@t1" --output 'comp/comp.####.png'
composite='cp $out $dir/../comp/comp.$f.png'
mkdir "$A/.snap/t1"
task comp 1-2 "$composite"
mkdir "$shot/render/.snap/t1"
task comp 3-3 "$composite"
rmdir "$shot/render/.snap/t1" "$A/.snap/t1"

mkdir "$shot/.snap/last"
realmfs mirror "$shot" "$A/standby" --once
shot=$A/standby there=$B/standby
realmfs snapshot rollback "$shot" last --yes
task comp 4-6 "$composite"
safe comp

rmdir "$shot/.snap/t1"
exits 125 'begin a fix that names its inputs' task comp 1-1 :
exits 2 'in no snapshot' realmfs take begin "$shot" fix --fixes comp --frames 1
