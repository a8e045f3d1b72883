# A refused command changes nothing, and the audit has nothing of it.
deeds() { realmfs audit --dir "$CLUSTER" --json | jq '[.[] | select(.uid == 1777)] | length'; }
chgrp 1500 "$shot"
chmod 2775 "$shot"
begin t1
task t1 1-6 "$render"
refused() {
  exits 2 "$1" as 1777:1500 realmfs take cancel "$shot" t1
  safe t1
  task t1 1-1 "$render"
  is $'.reads\nt1' ls -A "$shot/.takes"
  is 0 deeds
}
chmod g-w "$shot"
refused 'permission denied'
chmod g+w "$shot"
chmod g-w "$shot/.takes"
refused 'permission denied'
exits 2 'permission denied' as 1777:1500 realmfs take begin "$shot" t2 --frames 1 --output 'other/b.#'
[[ ! -e $shot/other ]]
chmod g+w,+t "$shot/.takes"
refused 'not permitted'
chmod -t "$shot/.takes"
as 1777:1500 realmfs take cancel "$shot" t1
is 1 deeds
