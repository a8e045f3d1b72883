# Bad input gets a clear error, and leaves nothing behind.
mkdir "$shot/.snap/approved" "$A/elsewhere" "$shot/scene"
ln -s ../elsewhere "$shot/linked"
touch "$shot/file"
good=(--frames 1-6 --output 'render/a/beauty.####.png')
refused() {
  exits 2 "$1" realmfs take begin "$shot" "${@:2}"
  is 'file linked scene' echo $(ls -A "$shot")
  is approved ls "$shot/.snap"
}
for name in '' a/b _t .t t@1 $'t\n1' "$(printf %0300d 0)"; do refused 'cannot name a take' "$name" "${good[@]}"; done
refused 'a snapshot of that name' approved "${good[@]}"
refused 'required flag' t --output 'b.####.png'
refused 'at least one --output' t --frames 1-6
for frames in '' 6-1 one 1-; do refused 'not a frame range' t "${good[@]}" --frames "$frames"; done
for frames in 1-100001 -9223372036854775808-9223372036854775807; do refused 'too many frames' t "${good[@]}" --frames="$frames"; done
for output in '../b.####.png' '/tmp/b.####.png' 'a/../../b.####.png' "$A/b.####.png"; do refused 'outside the shot' t "${good[@]}" --output "$output"; done
refused 'symbolic link' t "${good[@]}" --output 'linked/b.####.png'
refused 'not a directory' t "${good[@]}" --output 'file/b.####.png'
refused 'no ####' t "${good[@]}" --output b.png
refused 'must name files' t "${good[@]}" --output 'b####/'
refused 'lies in .snap' t "${good[@]}" --output '.snap/x/b.####.png'
refused 'named twice' t "${good[@]}" --output 'denoise=./render/a/beauty.####.png'
refused 'both have' t "${good[@]}" --output 'render/a/beauty.00##.png'
refused 'cannot name a step' t "${good[@]}" --output 'a b=b.####.png'
refused 'no such file' t "${good[@]}" --input "$A/assets" --input "$A/absent"
refused 'not a directory' t "${good[@]}" --input "$shot/file"
refused 'not in the same realmfs mount' t "${good[@]}" --input "$T"
refused 'not in the same realmfs mount' t "${good[@]}" --input "$B/assets"
refused 'no snapshot called' t "${good[@]}" --input "$A/assets@absent"
refused "no snapshot's name" t "${good[@]}" --input "$A/assets@"
refused 'that very directory' t "${good[@]}" --input "$shot/render/a"
refused 'named twice' t "${good[@]}" --input "$shot/scene" --input "$shot/scene@approved"
refused 'no take "absent" to fix' t --frames 1 --fixes absent
exits 2 'not a directory in a realmfs mount' realmfs take begin "$T" t "${good[@]}"
exits 2 'no such file' realmfs take begin "$A/absent" t "${good[@]}"
exits 2 'in a snapshot' realmfs take begin "$shot/.snap/approved" t "${good[@]}"
exits 2 'permission denied' as 1501 realmfs take begin "$shot" t "${good[@]}"
is 0 jq '[.[] | select(.path | contains("bad-input.sh"))] | map(select(.action == "begin-take")) | length' <(realmfs audit --dir "$CLUSTER" --json)

# Ordinary spellings give the same take.
realmfs take begin "$shot/" t --frames '4-6, 1-3' --output "$shot/render//beauty.%04d.png" --input "$A/assets/" --input "$A/assets" --json >"$T/begun"
is '1-6 render/beauty.####.png ../assets' jq -j '.frames, " ", .outputs[].pattern, " ", .inputs[].path' "$T/begun"
exits 2 'a take of that name' begin t
for verb in status wait cancel; do exits 2 'no such take' realmfs take $verb "$shot" absent; done
exits 125 'no such take' task absent 1-1 :
exits 125 'and not 7' task t 6-7 :
exits 1 'SHOT@NAME' realmfs pin --take "$shot" --frames 1 -- true
exits 1 'need --take' realmfs pin "$shot" --frames 1 -- true
exits 1 'is empty' realmfs pin --take "$shot@t" --frames '' -- true
exits 1 'as --input' realmfs pin "$A/elsewhere" --take "$shot@t" --frames 1 -- true

# Of several that begin under one name, one does.
for i in 1 2 3 4; do begin race 2>/dev/null && touch "$T/won$i" & done
wait
is 1 sh -c 'ls "$0"/won* | wc -l' "$T"
is '.reads race t' echo $(ls -A "$shot/.takes")

# A declaration that cannot be read may be the newest.
task race 1-6 "$render"
echo '{' >"$shot/.takes/damaged"
verdict 2 'not a sound declaration'
