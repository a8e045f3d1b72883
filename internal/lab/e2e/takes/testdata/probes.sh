# A comp may look past its range, and its tasks may share a counter. Neither keeps it or its fix from becoming safe.
mkdir "$A/logs"
echo 0 >"$A/logs/count"
composite='[[ -e $dir/beauty.0007.png ]]; n=$(<$B/logs/count); echo $((n + 1)) >$B/logs/count; cp $out $dir/../comp/comp.$f.png'
begin t1
task t1 1-6 "$render"
realmfs take begin "$shot" comp --frames 1 --input "$shot/render@t1" --output 'comp/comp.####.png'
realmfs take begin "$shot" longer --frames 7 --input "$A/assets" --output 'render/beauty.####.png'
task longer 7-7 "$render"
task comp 1-1 "$composite" --live "$B/logs"
safe comp
task t1 1-1 "$render"
requeue comp 1 outdated
realmfs take begin "$shot" fix --fixes comp --frames 1 --input "$shot/render"
task fix 1-1 "$composite" --live "$B/logs"
safe fix
