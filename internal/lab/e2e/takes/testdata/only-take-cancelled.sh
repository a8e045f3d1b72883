# What a cancelled take has left unaccepted is not complete. Once that is gone, the shot is judged as one without takes.
begin t1
exits 1 '' task t1 1-6 'cp $T/noisy.png $out; [[ $f != 0006 ]]'
realmfs take cancel "$shot" t1
verdict 1 'that no task has accepted' --range 1-6 --mixed
for f in 1 2 3 4 5 6; do cp "$T/new.png" "$shot/render/beauty.000$f.png"; done
realmfs snapshot create "$shot" redone --when-complete --range 1-6 --mixed --timeout 2m
exits 0 Complete realmfs snapshot frames "$shot" redone --range 1-6 --mixed
