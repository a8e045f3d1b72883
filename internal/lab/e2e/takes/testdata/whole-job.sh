# A job from its submission to dailies. An asset is published between two of its tasks.
begin t1
requeue t1 1-6 missing
task t1 1-3 "$render"
cp "$T/new.png" "$A/assets/look.png"
requeue t1 4-6 missing
[[ ! -e $shot/.snap/t1 ]]
exits 1 'has no snapshot after' realmfs take wait "$shot" t1 --timeout 100ms
verdict 1 'not safe'
realmfs take wait "$shot" t1 --timeout 2m >"$T/waited" &
task t1 4-6 "$render"
[[ -d $shot/.snap/t1 ]]
wait $!
safe t1
for f in 1 6; do cmp "$T/old.png" "$shot/.snap/t1/render/beauty.000$f.png"; done
exits 0 'Safe to review' realmfs snapshot frames "$shot" t1
is 'true safe' jq -j '.ready, " ", .verdict' <(realmfs snapshot frames "$shot" t1 --json)
exits 1 'does not have all of the frames 1-7' realmfs snapshot frames "$shot" t1 --range 1-7
is "$(hostname) 0 t1 t1" jq -j '.host, " ", .uid, " ", .take, " ", .accepted.take' <(realmfs who "$shot/.snap/t1/render/beauty.0001.png" --json)

# A requeued task renders the same frames again.
task t1 3-4 "$render"
safe t1
verdict 0 'Safe to review'

# The next take is not safe before it has begun, nor when half of it is there.
begin t2
verdict 1 'written by another take'
task t2 1-3 "$render"
requeue t2 4-6 'written by another take'
requeue t1 1-3 'written by another take'
exits 125 '"t2" has replaced take "t1"' task t1 1-3 "$render"
exits 125 'written by another take' task t2 4-6 :
realmfs take wait "$shot" t1 --timeout 0s
task t2 4-6 "$render"
cmp "$T/new.png" "$shot/.snap/t2/render/beauty.0006.png"
exits 0 'Safe to review' realmfs snapshot frames "$shot" t2

# A test of a few frames is safe by itself, and does not make the shot so.
realmfs snapshot range "$shot" 1-6
realmfs take begin "$shot" test --frames 1,6 --input "$A/assets" --output 'render/beauty.####.png'
task test 1-1 "$render"
task test 6-6 "$render"
safe test
verdict 1 'does not have all of the frames 1-6'
