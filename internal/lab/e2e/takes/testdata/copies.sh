# sync and mirror carry a take, and other copies do not.
mkdir "$A/mirror"
begin t1
task t1 1-3 "$render"
exits 1 '' task t1 4-6 'cp $look $out; [[ $f != 0006 ]]'
mkdir "$shot/.snap/half"
realmfs mirror "$shot" "$B/mirror" --once
exits 1 'Requeue: 4-6' realmfs take status "$B/mirror" t1

# Only the acceptances change.
task t1 4-6 :
realmfs mirror "$shot" "$B/mirror" --once
exits 0 'Safe to review' realmfs snapshot frames "$B/mirror" t1
is 't1 true' jq -j '.take, " ", .copied' <(realmfs who "$B/mirror/render/beauty.0005.png" --json)
realmfs snapshot rollback "$shot" half --yes
mkdir "$shot/.snap/back"
realmfs mirror "$shot" "$B/mirror" --once
exits 1 'Requeue: 4-6' realmfs snapshot frames "$B/mirror" back

task t1 4-6 :
realmfs sync "$shot" "$B/synced"
realmfs take status "$B/synced" t1
begin t2
task t2 1-2 'cp $T/new.png $out'
realmfs sync "$shot" "$B/synced"
exits 1 'Requeue: 3-6' realmfs take status "$B/synced" t2
exits 1 'Requeue: 1-2' realmfs take status "$B/synced" t1

realmfs snapshot clone "$shot" t1 "$A/clone"
realmfs take status "$A/clone" t1

# A later sync mends a plain copy, but only where the bytes are the same.
cp -a "$shot/.snap/t1" "$A/plain"
exits 1 'outside any take' realmfs take status "$A/plain" t1
cp "$T/new.png" "$A/plain/render/beauty.0003.png"
touch -r "$shot/.snap/t1/render/beauty.0003.png" "$A/plain/render/beauty.0003.png"
exits 1 'other contents' realmfs sync "$A/clone" "$A/plain"
exits 1 'Requeue: 3' realmfs take status "$A/plain" t1
