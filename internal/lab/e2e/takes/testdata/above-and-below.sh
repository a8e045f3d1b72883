# Every frame is there, and is a failed task's checkpoint. No directory above or below the shot is complete.
begin t1
exits 1 '' task t1 1-6 'cp $T/noisy.png $out; [[ $f != 0006 ]]'
until mkdir "$A/.snap/now" && { realmfs take status "$A/.snap/now/shot" t1 || true; } >"$T/status" 2>&1 && [[ $(<"$T/status") != *'being written'* ]]; do
  rmdir "$A/.snap/now"
done
mkdir "$shot/.snap/own"
exits 1 'Requeue: 1-6' realmfs snapshot frames "$A" now --range 1-6 --ignore assets
exits 1 'Requeue: 1-6' realmfs snapshot frames "$shot/render" now --range 1-6
exits 1 'Requeue: 1-6' realmfs snapshot frames "$shot/render" own --range 1-6

# The take of another directory does not matter below the shot.
task t1 1-6 :
realmfs take begin "$shot" comp --frames 1-6 --output 'comp/comp.####.png'
mkdir "$A/.snap/later"
exits 0 Complete realmfs snapshot frames "$shot/render" later --range 1-6
realmfs take cancel "$shot" comp
mkdir "$A/.snap/last"
exits 0 Complete realmfs snapshot frames "$A" last --range 1-6 --ignore assets

# A task can check its own directory, though it is refused all that is above.
realmfs pin --strict --live "$there/render" -- realmfs snapshot create "$there/render" inside --when-complete --range 1-6 --timeout 1m
