# Frames are mended by a fix and by hand.
begin t1
task t1 1-6 "$render"
cp "$T/new.png" "$A/assets/look.png"
realmfs take begin "$shot" same --fixes t1 --frames 2
task same 2-2 "$render"
cmp "$T/old.png" "$shot/.snap/same/render/beauty.0002.png"
exits 2 'fix the later one' realmfs take begin "$shot" other --fixes t1 --frames 5-6
exits 2 'and not 7' realmfs take begin "$shot" other --fixes same --frames 6-7
realmfs take begin "$shot" t1b --fixes same --frames 5-6 --input "$A/assets"
requeue t1b 5-6 'written by another take'
exits 125 'and not 4' task t1b 4-6 "$render"
task t1b 5-6 "$render"
cmp "$T/new.png" "$shot/.snap/t1b/render/beauty.0005.png"
exits 0 'Safe to review' realmfs snapshot frames "$shot" t1b
verdict 0 'Safe to review'

# The fix excuses no other mixture. The first take's task can mend its own frames.
cp "$T/new.png" "$shot/render/beauty.0001.png"
requeue t1b 1 'outside any take'
verdict 1 'outside any take' --mixed
task t1 1-1 "$render"
safe t1b

# Copies and renames do not carry an acceptance. A new mode or time leaves it.
frame=$shot/render/beauty
cp -a "$frame.0003.png" "$T/kept"
cp -a "$T/kept" "$frame.0003.png"
requeue t1b 3 'outside any take'
exits 2 'outside any take' realmfs take accept "$shot" t1 --frames 3
realmfs take accept "$shot" t1 --frames 3 --by-hand
exits 0 '1 of them by hand' realmfs take status "$shot" t1b
is 'true ' jq -j '.accepted.by_hand, " ", .take' <(realmfs who "$frame.0003.png" --json)
realmfs audit --dir "$CLUSTER" --json >"$T/audit"
is 'begin-take accept-by-hand ' jq -j '.[] | select((.path | endswith("fixes.sh/shot")) and .snapshot == "t1" and .action != "create") | .action, " "' "$T/audit"
mv "$frame.0001.png" "$frame.tmp" && mv "$frame.0004.png" "$frame.0001.png" && mv "$frame.tmp" "$frame.0004.png"
requeue t1b 1,4 'under another name'
exits 125 'under another name' task t1 1-1 :
mv "$frame.0001.png" "$frame.tmp" && mv "$frame.0004.png" "$frame.0001.png" && mv "$frame.tmp" "$frame.0004.png"
chmod 600 "$frame.0001.png"
touch "$frame.0001.png"
safe t1b
head -c 60 "$T/new.png" >"$frame.0006.png"
exits 2 'cut short' realmfs take accept "$shot" t1b --frames 6 --by-hand

# A link in the place of the outputs' directory would show live files in a snapshot.
task t1b 6-6 "$render"
mv "$shot/render" "$shot/moved"
ln -s moved "$shot/render"
requeue t1b 1-6 missing
