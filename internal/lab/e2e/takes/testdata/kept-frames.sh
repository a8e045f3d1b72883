# A fix reads the frames that it keeps, at any count and in any layout, and none that it is to replace.
passes=()
for i in $(seq 260); do passes+=(--output "cache/##/pass$i"); done
realmfs take begin "$shot" wide --frames 1-3 --output 'cache/##/state' "${passes[@]}"
realmfs pin --take "$there@wide" -- sh -c 'mkdir "$0"/01 "$0"/02 && echo kept >"$0"/01/state && echo old >"$0"/02/state' "$there/cache"
realmfs take begin "$shot" wide-fix --fixes wide --frames 2-3
is kept realmfs pin --take "$there@wide-fix" -- cat "$there/cache/01/state"
exits 125 'kept' realmfs pin --take "$there@wide-fix" --frames 2-3 -- cat "$there/cache/01/state"
fails 'No such file' realmfs pin --take "$there@wide-fix" --frames 3 -- cat "$there/cache/02/state"

begin t1
task t1 1-6 "$render"
cp "$T/new.png" "$shot/render/beauty.0002.png"
cp "$T/new.png" "$shot/render/beauty.0004.png"
realmfs take accept "$shot" t1 --frames 2,4 --by-hand
realmfs take begin "$shot" fix --fixes t1 --frames 3-6
task fix 6-6 'cat $dir/beauty.000[12].png >/dev/null && ! cat $dir/beauty.0003.png && ! cat $dir/beauty.0004.png && '"$render"
task fix 5-5 'cat $dir/beauty.0006.png >/dev/null && '"$render"

# A kept frame that is not there to be had fails the task: the first fix has yet to deliver it.
realmfs take begin "$shot" again --fixes fix --frames 4
exits 125 'render that again first' task again 4-4 'cat $dir/beauty.0003.png >/dev/null; '"$render"
task fix 3-3 "$render"
task again 4-4 'cat $dir/beauty.0003.png >/dev/null; '"$render"
safe again
