# 'take wait' never names a snapshot that lacks an accepted frame. A duplicate that leaves the same bytes does no harm.
begin t1
task t1 1-6 "$render"
task t1 1-2 "$render"
realmfs take wait "$shot" t1
task t1 2-2 'cp $T/new.png $out'
exits 1 'lacks the frames 2 as they were accepted later' realmfs take wait "$shot" t1
is null jq .snapshot <(realmfs take status "$shot" t1 --json 2>/dev/null)

# Who may not take the snapshot waits for it.
rmdir "$shot/.snap/t1"
exits 1 'this user cannot take the snapshot' as 1503 realmfs take wait "$shot" t1 --timeout 0s
realmfs take wait "$shot" t1
as 1503 realmfs take wait "$shot" t1 --timeout 0s
cmp "$T/new.png" "$shot/.snap/t1/render/beauty.0002.png"

# The frames of a take that is not safe are not complete: not for who may only pass the shot, nor in their own directory's snapshot or copy.
exits 1 '' task t1 6-6 "$render; exit 1"
realmfs snapshot range "$shot" 1-6
until mkdir "$shot/.snap/now" && { realmfs take status "$shot/.snap/now" t1 || true; } >"$T/status" 2>&1 && [[ $(<"$T/status") != *'being written'* ]]; do
  rmdir "$shot/.snap/now"
done
mkdir "$shot/render/.snap/own"
realmfs sync "$shot/render" "$A/delivery"
mkdir "$A/delivery/.snap/sent"
exits 1 'no task has accepted it' realmfs snapshot frames "$A/delivery" sent --mixed --range 1-6
exits 0 Complete realmfs snapshot frames "$A/delivery" sent --mixed --range 1-6 --trust 'beauty.*'
chmod 711 "$shot"
for name in now own; do exits 1 'Requeue: 6' as 1503 realmfs snapshot frames "$shot/render" $name --mixed; done
chmod 700 "$shot/.takes"
exits 1 'it is unchecked' as 1503 realmfs snapshot frames "$shot/render" own --mixed --trust 'beauty.*'
mv "$shot/render" "$shot/renamed"
exits 1 'it is unchecked' realmfs snapshot frames "$shot/renamed" "_now_$(stat -c %i "$shot")" --mixed

# An acceptance by hand that is refused is not in the audit.
mv "$shot/renamed" "$shot/render"
chmod 755 "$shot/.takes"
chmod 777 "$shot"
exits 2 'permission denied' as 1503 realmfs take accept "$shot" t1 --frames 6 --by-hand
is 0 jq '[.[] | select((.path | endswith("dailies.sh/shot")) and .action == "accept-by-hand")] | length' <(realmfs audit --dir "$CLUSTER" --json)
