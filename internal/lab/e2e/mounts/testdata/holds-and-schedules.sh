# Needs: root setpriv
mkdir -p "$A"/{heron/sq1,heron/assets}
chmod 777 "$A/heron" "$A/heron/sq1"
cp "$(command -v realmfs)" "$T"
chmod 755 "$T"
cd "$A/heron"
head -c 3000000 /dev/urandom >sq1/frame
mkdir sq1/.snap/approved
rm sq1/frame
realmfs snapshot list sq1 --json | grep '"frees_bytes": 3000000'
[[ $(realmfs snapshot list sq1 2>&1) == *'partly overwritten, less is freed.' ]]
fails '(2.9 MiB) is lost' realmfs snapshot delete sq1 approved </dev/null

is 'Held sq1/.snap/approved' as 1001 "$T/realmfs" snapshot hold sq1 approved
realmfs snapshot list "$B/heron/sq1" | grep 'MiB  held$'
fails 'not permitted' rmdir "$B/heron/sq1/.snap/approved"
fails 'it is held by' realmfs snapshot delete sq1 approved --yes
fails 'only they' as 1002 "$T/realmfs" snapshot release sq1 approved
fails 'none of that name' realmfs snapshot hold sq1 none
as 1001 "$T/realmfs" snapshot release sq1 approved --json | grep '"held": false'
rmdir sq1/.snap/approved

fails 'from a second to a year' realmfs snapshot schedule add . --every 10ms
fails 'not a pattern' realmfs snapshot schedule add 'sq[' --every 1h
fails 'in quotes' realmfs snapshot schedule add * --every 1h
fails 'at least the last' realmfs snapshot schedule add . --every 1h --keep-last 0
fails 'only root and the owner' as 1001 "$T/realmfs" snapshot schedule add 'sq*' --every 1h
is '[]' realmfs snapshot schedule list . --json
realmfs snapshot schedule add "$A/*/sq*" --every 1h --skip-unchanged --name hourly >/dev/null
fails 'of that name already' realmfs snapshot schedule add . --every 1h --name hourly
realmfs snapshot schedule list "$B" | grep -F '/*/sq*  1h, if changed  last 12, 24 hourly, 7 daily'
timeout 60 bash -c 'until ls sq1/.snap | grep ^hourly-; do sleep 0.1; done'
fails 'who added it' as 1001 "$T/realmfs" snapshot schedule remove . hourly
realmfs snapshot schedule remove . hourly >/dev/null
is 'There are no schedules.' realmfs snapshot schedule list .
is '' ls assets/.snap

# Schedules belong to the whole cluster, so only this script may add any.
realmfs snapshot schedule add './x*' --name unmatched --every 1d12h --json >"$T/out" 2>&1
realmfs snapshot schedule remove . unmatched
grep 'no directory matches' "$T/out"
grep '"every_seconds": 129600' "$T/out"

# A schedule does not tell a stranger what is in a private directory.
mkdir -m 700 private
mkdir private/project
chown 1001 private
realmfs snapshot schedule add private/project --every 1h >/dev/null
is 1 grep -c private/project <(as 1001 "$T/realmfs" snapshot schedule list .)
is '[]' as 1002 "$T/realmfs" snapshot schedule list . --json
realmfs snapshot schedule remove . auto >/dev/null

# A shot that is on a schedule can be purged.
cd "$A"
mkdir -p film/sq{1,2}/render film/.snap/wed
realmfs snapshot hold film wed
echo pixels >film/sq1/render/frame
mkdir film/sq1/render/.snap/mine
realmfs snapshot schedule add 'film/sq*' --every 1s --name space-all
realmfs snapshot schedule add film/sq1 --every 1s --name space-own
until [ -n "$(ls film/sq1/.snap | grep '^space-own')" ]; do sleep 0.1; done
fails 'it is held' realmfs snapshot purge film --yes
fails 'with 1 file (7 B)' realmfs snapshot purge film/sq1 </dev/null
ln -s film/sq1 link
fails 'not a directory' realmfs snapshot purge link/ --yes
fails 'by its name' realmfs snapshot purge . --yes
# What happens while the question waits is not agreed to.
purge_after() {
  rm -f "$T/asked"
  { until grep -qs 'for good' "$T/asked"; do sleep 0.05; done && "$@" >/dev/null && echo y; } | realmfs snapshot purge film/sq1/ 2>"$T/asked" || ! cat "$T/asked"
}
fails 'mine: it is held' purge_after realmfs snapshot hold "$B/film/sq1/render" mine
realmfs snapshot release film/sq1/render mine
fails '"late": it is new' purge_after mkdir "$B/film/sq1/.snap/late"
fails 'sq1/saved: it is new' purge_after cp "$T/out" "$B/film/sq1/saved"
fails 'sq1/saved: it is new or has changed' purge_after truncate -s 1 "$B/film/sq1/saved"
archive() { mv "$B/film" "$B/archive" && mkdir -p "$B/film/sq1"; }
fails 'has taken its place' purge_after archive
rm -r film && mv archive film
chmod 1777 film/sq1/render && chown 1001 film/sq1/render/frame && mkdir -m 777 film/hers && mv film/sq1/render film/hers/
fails 'its snapshots cannot be deleted' as 1001 "$T/realmfs" snapshot purge film/hers/render --yes
mv film/hers/render film/sq1/ && rmdir film/hers
is pixels cat film/sq1/render/frame
mkdir film/sq1/plates
realmfs snapshot schedule add film/sq1/plates --every 1h --name space-rescued
purge_after mv "$B/film/sq1/plates" "$B/plates" | grep 'Removed schedule space-own'
realmfs snapshot schedule remove plates space-rescued
is sq2 ls "$B/film"
test -d film/.snap/wed/sq1
realmfs snapshot release film wed
realmfs snapshot purge film --yes --json | grep '"space-all"'
test ! -e film
