# The beauty is denoised in place by a second step, and only that accepts it.
realmfs take begin "$shot" t1 --frames 1-6 --input "$A/assets" --output 'render/depth.####.png' --output 'denoise=render/beauty.####.png'
first='cp $T/noisy.png $out; cp $look $dir/depth.$f.png'
task t1 1-6 "$first"
requeue t1 1-6 'another step'
[[ ! -e $shot/.snap/t1 ]]
exits 125 'another step' task t1 1-6 : --step denoise
exits 2 'another step' realmfs take accept "$shot" t1 --frames 1-6
exits 125 'no output of a step "denois"' task t1 1-6 "$render" --step denois
task t1 1-6 "$render" --step denoise
cmp "$T/old.png" "$shot/.snap/t1/render/beauty.0003.png"
task t1 2-3 "$first"
requeue t1 2-3 'another step'
task t1 2-3 "$render" --step denoise
safe t1

# The denoiser must not launder a frame that is not the take's. It may read what lies under --live.
denoise='cat $out >/dev/null; cp $look $out'
task t1 2-2 "$first"
cp "$T/noisy.png" "$shot/render/beauty.0002.png"
exits 125 '"beauty.0002.png", which is not of its take' task t1 2-2 "$denoise" --step denoise
exits 125 'which is not of its take' task t1 2-2 "$denoise" --step denoise
requeue t1 2 'had missed an input'
task t1 2-2 "$first"
mkdir "$A/logs"
echo earlier >"$A/logs/log"
task t1 2-2 'cat $B/logs/log; exec 3<>$out; '"$denoise"'; cat $out >/dev/null' --step denoise --live "$B/logs" >/dev/null
safe t1

# That of a fix may read the frames on either side, and not its own frames of the take that it fixes.
realmfs take begin "$shot" t1b --fixes t1 --frames 3
exits 125 'which is not of its take' task t1b 3-3 "$denoise" --step denoise
task t1b 3-3 "$first"
task t1b 3-3 'cat $dir/beauty.000[24].png >/dev/null; '"$denoise" --step denoise
safe t1b

# A new beauty beside the old depth is not safe, however the take was declared.
realmfs take begin "$shot" t2 --frames 1-6 --input "$A/assets" --output 'beauty=render/beauty.####.png' --output 'depth=render/depth.####.png'
task t2 1-6 "$render" --step beauty
verdict 1 'written by another take'
realmfs take cancel "$shot" t2
begin t3
task t3 1-6 "$render"
verdict 1 'Take t1'
exits 1 'Take t1' realmfs snapshot frames "$shot" t3

# One process serves many tasks, and the manager accepts each. Every frame has a directory.
realmfs take begin "$shot" t4 --frames=-1-1 --input "$A/assets" --output 'deep/f##/beauty.%04d.png'
realmfs pin --take "$there@t4" -- bash -c 'for f in -1 0 1; do printf -v out "$0/deep/f%02d/beauty.%04d.png" $f $f; mkdir "${out%/*}"; cp "$1" "$out"; done' "$there" "$T/new.png"
requeue t4 -1-1 'not accepted'
realmfs take accept "$shot" t4 --frames=-1-0
is t4 jq -r '.snapshots[]' <(realmfs take accept "$shot" t4 --frames 1 --json)

# A licence daemon does not keep a task from ending. A process that is still writing a frame fails it.
begin t5
task t5 1-1 "$render"'; setsid sleep 170 </dev/null >/dev/null 2>&1 & echo $! >$T/daemon'
kill "$(cat "$T/daemon")"
exits 125 'being written' task t5 2-2 'exec 3>$out; cat $T/noisy.png >&3; setsid sleep 170 </dev/null >/dev/null 2>&1 & echo $! >$T/daemon'
kill "$(cat "$T/daemon")"
