# All the tasks read what the inputs were when the take began, however those are published.
mkdir "$A"/{software,software/v1,software/v2,library} "$shot/scene"
echo 1 >"$A/software/v1/version"
echo 2 >"$A/software/v2/version"
echo first >"$shot/scene/file"
ln -s v1 "$A/software/current"
cp "$T/new.png" "$A/library/bird.png"
ln -s ../library/bird.png "$A/assets/bird.png"
begin t1 --input "$A/software/current" --input "$shot/scene"
ln -sfn v2 "$A/software/current"
echo second >"$shot/scene/file"
mv "$A/assets" "$A/assets.old"
mkdir "$A/assets"
cp "$T/new.png" "$A/assets/look.png"
is '1 first' task t1 1-1 "$render"'; echo $(cat $B/software/current/version $B/shot/scene/file)'
cmp "$T/old.png" "$shot/render/beauty.0001.png"

# A renderer goes on without a texture. A retry that skips the frames which exist does not make those good.
exits 125 'which exists' task t1 2-3 'cp $B/assets/bird.png $out || cp $look $out'
requeue t1 2-6 'had missed an input'
exits 125 'had missed an input' task t1 2-3 '[[ -e $out ]] || cp $look $out'
exits 2 'had missed an input' realmfs take accept "$shot" t1 --frames 2-3
task t1 2-6 '[[ -e $B/absent ]]; cp $look $out'
safe t1

# A comp reads a take's snapshot, and is outdated by the next take.
realmfs take begin "$shot" comp --frames 1-6 --input "$shot/render@t1" --output 'comp/comp.####.png'
task comp 1-3 'cp $out $dir/../comp/comp.$f.png'
exits 0 'Safe to review' realmfs snapshot frames "$shot" t1
verdict 1 'Take comp'
begin t2
task t2 1-6 "$render"
exits 0 'Left out' realmfs snapshot frames "$shot" t2
task comp 4-6 'cp $out $dir/../comp/comp.$f.png'
cmp "$T/old.png" "$shot/comp/comp.0006.png"
[[ ! -e $shot/.snap/comp ]]
exits 1 'is outdated' realmfs take wait "$shot" comp
verdict 1 'is outdated'

rmdir "$shot/.snap/t1"
mkdir "$shot/.snap/t1"
exits 125 'not the one that had this name' task comp 1-1 :

# The whole show may be an input, with the shot in it.
realmfs take begin "$shot" t3 --frames 1-6 --input "$A" --output 'v3/beauty.####.png'
task t3 1-6 'cp $look $B/shot/v3/beauty.$f.png'
safe t3
