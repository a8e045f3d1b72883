# --when-complete waits for the takes, though a failed task has left every frame.
realmfs snapshot range "$A" 1-6
realmfs snapshot ignore "$A" assets
begin t1
exits 1 '' task t1 1-6 'cp $T/noisy.png $out; [[ $f != 0006 ]]'
for dir in "$shot" "$A"; do
  : >"$T/said"
  realmfs snapshot create "$dir" dailies --when-complete 2>"$T/said" &
  waiting=$!
  until [[ $(<"$T/said") == *'for the takes to be safe'* ]]; do kill -0 $waiting; sleep 0.05; done
  kill $waiting
  wait $waiting || true
  [[ ! -e $dir/.snap/dailies ]]
done
task t1 1-6 :
realmfs snapshot create "$A" dailies --when-complete --timeout 1m

# A show is not complete while one of its shots has a take that has written nothing.
mkdir "$A/other"
realmfs take begin "$A/other" t1 --frames 1-6 --output 'render/beauty.####.png'
mkdir "$A/.snap/begun"
exits 1 'Requeue: 1-6' realmfs snapshot frames "$A" begun
realmfs take cancel "$A/other" t1
exits 0 Created realmfs snapshot create "$A" cancelled --when-complete --timeout 1m

# Nor is it, or the comp's directory, with a comp that is outdated. A show's snapshot is no take's, whatever its name.
realmfs take begin "$shot" comp --frames 1-6 --input "$shot/render@t1" --output 'comp/comp.####.png'
task comp 1-6 'cp $out $dir/../comp/comp.$f.png'
begin t2
task t2 1-6 "$render"
exits 0 Created realmfs snapshot create "$shot/render" closed --when-complete --mixed --timeout 1m
mkdir "$A/.snap/later" "$A/.snap/comp"
for dir in "$A" "$shot/comp"; do exits 1 'is outdated' realmfs snapshot frames "$dir" later --mixed; done
exits 0 Complete realmfs snapshot frames "$shot/render" later --mixed
exits 1 'is outdated' realmfs snapshot frames "$shot" "_comp_$(stat -c %i "$A")"
exits 0 'Safe to review' realmfs snapshot frames "$shot" comp
