# A take outlasts a remount, a fence, a change of each leader, and a restart of everything.
begin t1
cp "$T/new.png" "$A/assets/look.png"
held t1 1-1 'exec 3>$out; head -c 60 $look >&3' 'tail -c +61 $look >&3'
realmfs remount "$CLUSTER/mnt/1"
ends 0 ''

held t1 2-2 'exec 3>$out; cat $T/noisy.png >&3' 'cp $look $out || true'
for session in $(realmfs clients list --dir "$CLUSTER" --json | jq '.[] | select(.name | endswith("mnt/1")) | .session'); do
  realmfs clients fence "$session" --dir "$CLUSTER"
done
ends 125 'lost'
requeue t1 2-6 missing

for meta in 0 1 2; do
  held t1 $((meta + 2))-$((meta + 2)) "$render" :
  kill -9 "$(cat "$CLUSTER/run/meta.$meta.pid")"
  ends 0 ''
  realmfs up --dir "$CLUSTER" --detach
  until [[ $(realmfs status --dir "$CLUSTER" --json | jq .healthy) == true ]]; do sleep 0.1; done
done

realmfs down --dir "$CLUSTER"
realmfs up --dir "$CLUSTER" --detach
requeue t1 5-6 missing
task t1 5-6 "$render"
for f in 1 2 3 4 5 6; do cmp "$T/old.png" "$shot/.snap/t1/render/beauty.000$f.png"; done
exits 0 'Safe to review' realmfs snapshot frames "$shot" t1
