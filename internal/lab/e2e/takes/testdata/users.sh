# An artist submits, and the farm's user renders. Both are in the show's group.
chgrp 1500 "$shot"
chmod 2775 "$shot"
as 1501:1500 realmfs take begin "$shot" t1 --frames 1-2 --input "$A/assets" --output 'render/beauty.####.png'
farm() { as 1502:1500 realmfs pin --take "$there@t1" --frames "$1" -- cp "$B/assets/look.png" "$there/render/beauty.000$1.png"; }
farm 1
exits 2 'permission denied' as 1503 realmfs take cancel "$shot" t1
cp "$T/new.png" "$shot/render/beauty.0002.png"
exits 2 'permission denied' as 1503 realmfs take accept "$shot" t1 --frames 2 --by-hand
rm "$shot/render/beauty.0002.png"
farm 2
exits 0 'Safe to review' as 1503 realmfs take wait "$shot" t1 --timeout 0s
is '1502 t1' jq -j '.uid, " ", .take' <(as 1503 realmfs who "$shot/render/beauty.0001.png" --json)

# A declaration is the user's own file. It cannot show her another directory's pin.
mkdir -p "$A/private/inner" "$A/hers"
chmod 700 "$A/private"
echo secret >"$A/private/inner/file"
realmfs take begin "$shot" t2 --frames 1 --input "$A/private/inner" --output 'other/b.#.png'
jq '.inputs[0].path = "../hers"' "$shot/.takes/t2" >"$T/edited"
cp "$T/edited" "$shot/.takes/t2"
exits 125 'has been moved or replaced' as 1502:1500 realmfs pin --take "$there@t2" -- cat "$B/hers/file"
