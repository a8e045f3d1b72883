# Each take has its own directory. The first is cancelled, and the second is whole.
realmfs take begin "$shot" v1 --frames 1-6 --input "$A/assets" --output 'render/v1/beauty.####.png'
task v1 1-2 'cp $look $dir/v1/beauty.$f.png'
realmfs take begin "$shot" v2 --frames 1-6 --input "$A/assets" --output 'render/v2/beauty.####.png'
task v2 1-6 'cp $look $dir/v2/beauty.$f.png'
verdict 1 'Take v1'
held v1 3-3 : 'cp $look $dir/v1/beauty.$f.png'
realmfs take cancel "$shot" v1
realmfs take cancel "$shot" v1
ends 125 'has been cancelled'
exits 125 'has been cancelled' task v1 4-4 :
exits 1 'has been cancelled' realmfs take status "$shot" v1
exits 1 'has been cancelled' realmfs take wait "$shot" v1
exits 2 'has been cancelled' realmfs take accept "$shot" v1 --frames 3 --by-hand
exits 2 'has been cancelled' realmfs take begin "$shot" v1b --fixes v1 --frames 3
verdict 0 'Safe to review'

# The two have shared one pin, which goes with the last of them.
holders() { realmfs pins list --dir "$CLUSTER" --json | jq '[.[] | select(.path | endswith("cancel.sh/assets")) | .clients] | add'; }
before=$(holders)
task v2 1-1 'cp $look $dir/v2/beauty.$f.png'
realmfs take cancel "$shot" v2
(($(holders | sed s/null/0/) < before))

# A take that is replaced while it runs fails its tasks, and those who wait for it.
begin t1
held t1 1-1 : "$render"
begin t2
ends 125 'has replaced'
exits 1 'has replaced' realmfs take wait "$shot" t1

# Somebody has taken a snapshot under the take's name.
mkdir "$shot/.snap/t2"
task t2 1-6 "$render"
exits 1 'is not safe in' realmfs take wait "$shot" t2
rmdir "$shot/.snap/t2"
realmfs take wait "$shot" t2 --timeout 0s
