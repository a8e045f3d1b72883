# A remount keeps what a task may read, and why it has failed.
begin t1
task t1 1-6 "$render"
realmfs take begin "$shot" fix --fixes t1 --frames 2-3
held fix 3-3 : 'cat $dir/beauty.0001.png >/dev/null && ! cat $dir/beauty.0002.png && '"$render"
realmfs remount "$CLUSTER/mnt/1"
ends 0 ''
held fix 2-2 'ls $B/assets/.snap' "$render"
realmfs remount "$CLUSTER/mnt/1"
ends 125 'looked for the .snap'
