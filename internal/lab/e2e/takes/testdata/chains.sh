# Frames are outdated with those that they are made from, through fixes, other takes and inner tasks.
# job NAME FLAG...: a take of three frames in the directory of its name, without the number.
job() { realmfs take begin "$shot" "$1" --frames 1-3 --output "${1%%[0-9]*}/v/f.####.txt" "${@:2}" >/dev/null; }
inner='realmfs pin $B/shot/anim/v --live $B/shot/sim/v -- cat $B/shot/anim/v/f.0001.txt'
simulate='cd $B/shot/sim/v; if [[ $f == 0001 ]]; then '"$inner"'; else cat $(printf f.%04d.txt $((10#$f - 1))); fi >f.$f.txt'
animate() { job "$1"; task "$1" 1-3 'echo $RANDOM >$B/shot/anim/v/f.$f.txt'; }
mkdir -m 750 "$shot/scene"
echo scene >"$shot/scene/main_v003"
animate anim1
job sim1 --input "$shot/anim"
for f in 1 2 3; do task sim1 $f-$f "$simulate"; done
realmfs take begin "$shot" sim1b --fixes sim1 --frames 3
task sim1b 3-3 "$simulate"
job light1 --input "$shot/sim" --input "$shot/scene"
task light1 1-3 'cat $B/shot/{scene/main_v003,sim/v/f.$f.txt} >$B/shot/light/v/f.$f.txt'

# A scene matters to no verdict, even if it is closed or has become a link.
exits 0 'Safe to review' as 1503 realmfs take status "$shot" light1
mv "$shot/scene" "$shot/scene.3"
ln -s scene.3 "$shot/scene"
safe light1
rm -r "$shot"/scene*
chmod 700 "$shot/sim"
exits 1 'it is unchecked' as 1503 realmfs take status "$shot" light1

# A shot that has read another's take stays safe when it is moved away from that.
mkdir -p "$A/sq20" "$A/next"
realmfs take begin "$A/next" t1 --frames 1 --input "$shot/anim" --output 'f.#.txt'
realmfs pin --take "$B/next@t1" --frames 1 -- cp "$there/anim/v/f.0001.txt" "$B/next/f.1.txt"
mv "$A/next" "$A/sq20"
mkdir "$A/.snap/moved"
realmfs snapshot frames "$A/sq20/next" moved
mv "$A/sq20/next" "$A"

animate anim2
requeue sim1b 1-3 'it has read anim/v/f.0001.txt'
requeue light1 1-3 'outdated themselves'
exits 2 'take "sim1b", which is not safe' job light2 --input "$shot/sim"
mkdir "$A/.snap/back"
exits 1 'it has read ../shot/anim/v/f.0001.txt' realmfs snapshot frames "$A/next" back
