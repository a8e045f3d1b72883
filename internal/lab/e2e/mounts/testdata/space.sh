total() { realmfs du --summarize --json "$@" | awk -F'[:, ]+' '/bytes|files|directories/ { printf "%s ", $3 }'; }
mkdir -p "$A"/show/sq{1,2}/render
cd "$A"
head -c 3M /dev/urandom >show/sq2/render/frame
ln show/sq2/render/frame show/sq1/same
truncate -s 1G show/sq1/hole
is '1076887552 3145728 2 4 ' total "$B/show"
realmfs du show | grep -E '^3.0 MiB +3.0 MiB +1 +1 +show/sq2$'
(cd show/sq1 && realmfs du | grep -E '^1.0 GiB +3.0 MiB +2 +1 +\.$')
fails 'no such file' realmfs du none
fails 'not a directory' realmfs du show/sq1/hole
fails 'not a directory in a realmfs mount' realmfs du "$T"
mkdir wide wide/"$(printf '%0253d' 0)"{10..49}
is 40 grep -c '"name"' <(realmfs du wide --json)

# A deleted file that several snapshots share.
mkdir show/.snap/{mon,tue,wed,auto-1,auto-2,auto-3}
rm show/sq2/render/frame show/sq1/{same,hole}
is '0 0 0 4 3145728 ' total show --snapshots
fails 'live directories only' realmfs du show/.snap/mon
fails 'What only they hold (3.0 MiB)' realmfs snapshot delete show --all </dev/null
fails 'What only they hold (0 B)' realmfs snapshot delete show mon tue </dev/null
fails '"thu": there is none' realmfs snapshot delete show mon thu --yes
fails 'not both' realmfs snapshot delete show mon --all --yes
fails 'not both' realmfs snapshot delete show/.snap/mon --all --yes
fails 'not a pattern' realmfs snapshot delete show --match '' --older-than 1s --yes
realmfs snapshot delete show --all --yes --dry-run | grep 'Would delete show/.snap/wed'
realmfs snapshot delete show --older-than 30d --yes
realmfs snapshot delete show/sq1 --all --yes
realmfs snapshot hold show auto-2
fails 'it is held' realmfs snapshot delete show mon auto-2 --yes
is 6 grep -c . <(ls show/.snap)
is 'Would delete show/.snap/auto-1' realmfs snapshot delete show --match '[!mtw]*[![:alpha:]3]' --dry-run
realmfs snapshot delete show --match 'auto-*' --yes
is 2 grep -c '"name"' <(realmfs snapshot delete show mon tue mon --yes --json)
is 'auto-2 wed' echo $(ls show/.snap)
realmfs snapshot release show auto-2
realmfs snapshot delete show --all --yes
