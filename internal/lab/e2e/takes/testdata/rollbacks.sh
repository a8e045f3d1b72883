# A wrong job is between two saves when its shot is rolled back.
begin t1
task t1 1-6 "$render"
cp "$T/new.png" "$A/assets/look.png"
begin t2
task t2 1-2 "$render"
mkdir "$shot/.snap/half"
held t2 3-3 "$render" 'cp $look $dir/beauty.0004.png || true'
exits 0 ': take t2, frames 3-3' realmfs snapshot rollback "$shot" t1 --yes
ends 125 'a rollback has covered'
cmp "$T/old.png" "$shot/render/beauty.0004.png"
safe t1
verdict 0 'Safe to review'
exits 125 'no such take' task t2 3-3 "$render"

# Back in the middle of that job, it goes on with its inputs.
cp "$T/noisy.png" "$A/assets/look.png"
realmfs snapshot rollback "$shot" half --yes
requeue t2 3-6 'written by another take'
task t2 3-6 "$render"
cmp "$T/new.png" "$shot/.snap/t2/render/beauty.0006.png"

# One frame is put back.
realmfs snapshot rollback "$shot/render/beauty.0002.png" t1 --yes
requeue t2 2 'written by another take'

# A name that is used again is another take.
realmfs snapshot rollback "$shot" t1 --yes
rmdir "$shot/.snap/t2"
begin t2
realmfs snapshot rollback "$shot/render" half --yes
requeue t2 1-6 'written by another take'

# A plain task that has written fails too, even if the rollback changes nothing. One that writes elsewhere does not.
mkdir "$A/other"
waiting='touch "$0.reached"; until [ -e "$1" ]; do sleep 0.02; done'
realmfs pin --live "$there/render" -- sh -c 'echo >"$2"; '"$waiting" "$T/inside" "$T/over" "$there/render/log" &
inside=$!
realmfs pin --live "$B/other" -- sh -c "$waiting" "$T/outside" "$T/over" &
outside=$!
until [[ -e $T/inside.reached && -e $T/outside.reached ]]; do sleep 0.02; done
mkdir "$shot/.snap/now"
is "$inside" jq '.failed_tasks[].pid' <(realmfs snapshot rollback "$shot" now --yes --json)
touch "$T/over"
wait $outside
status=0
wait $inside || status=$?
is 125 echo $status
realmfs pin --live "$there/render" -- touch "$there/render/afterwards"
