# Under one id a rollback or a clone is made once, and a repeat on any mount reports that outcome.
mkdir -p "$A/shot/render"
cd "$A"
for file in shot/{a,b,render/c}; do echo old >$file; done
mkdir shot/.snap/{approved,other}
for file in shot/{a,b}; do echo new >$file; done
rm -r shot/render

first=$(realmfs snapshot rollback shot/{a,b,render} approved --yes --id job-1 | grep before-rollback)
cd "$B"
for file in shot/{a,b,render/c}; do echo later >$file; done
is "$first" grep before-rollback <(realmfs snapshot rollback shot/{a,b,render} approved --id ' JOB-1 ' </dev/null)
is $'later\nlater\nlater' cat shot/{a,b,render/c}

fails 'belongs to another' realmfs snapshot rollback shot/b approved --yes --id job-1
fails 'belongs to another' realmfs snapshot rollback shot/a other --yes --id job-1
fails 'belongs to another' realmfs snapshot clone shot approved copy --id job-1
fails 'needs 1 to 100 bytes' realmfs snapshot rollback shot approved --yes --id ''

realmfs snapshot clone shot/a approved copy --id job-2 >/dev/null
realmfs snapshot clone shot/a approved copy --id job-2 | grep 'already been cloned'
fails 'belongs to another' realmfs snapshot clone shot/b approved copy --id job-2
fails 'destination exists' realmfs snapshot clone shot/a approved copy --id job-3
fails 'did not exist then' realmfs snapshot clone shot/never approved copy --id job-2

# Another snapshot of the same name is another snapshot.
mkdir .snap/approved
theirs=_approved_$(stat -c %i .)
fails 'belongs to another' realmfs snapshot rollback shot/a "$theirs" --yes --id job-1
rmdir .snap/approved shot/.snap/approved
fails 'belongs to another' realmfs snapshot rollback shot/a "$theirs" --yes --id job-1
fails 'belongs to another' realmfs snapshot clone shot/a "$theirs" copy --id job-2
mkdir shot/.snap/approved
fails 'belongs to another' realmfs snapshot rollback shot/a approved --yes --id job-1
fails 'belongs to another' realmfs snapshot clone shot/a approved copy --id job-2

# The answer outlasts the clone and all the snapshots.
rm copy
rmdir shot/.snap/*
realmfs snapshot clone shot/a approved copy --id job-2 --json | grep '"repeated": true'
is "$first" grep before-rollback <(realmfs snapshot rollback shot/{a,b,render} approved --yes --id job-1)
test ! -e copy
is later cat shot/a
