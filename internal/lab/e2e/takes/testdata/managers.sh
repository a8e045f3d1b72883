# What deploy/ has for render managers, each of which is played by its documented variables.
here=$(dirname "${BASH_SOURCE[0]}")
deploy=$here/../../../../../deploy
save=(bash -c 'for f; do cp "$0/assets/look.png" "$0/shot/render/beauty.000$f.png"; done' "$B")

cue() { REALMFS_TAKE=$there@t1 CUE_RANGE=$1 CUE_IFRAME=$2 CUE_CHUNK=$3 "$deploy/opencue/realmfs-cue-task" "${save[@]}" "${@:4}"; }
begin t1
cue 1-5x2,2-6x2 3 3 3 5 2
requeue t1 1,4,6 missing
exits 125 'is not of the form' cue 1-6y2 2 1 2
exits 125 'is not in the range' cue 1-6 7 1 7
exits 125 missing cue 4,6 4 5 4
cue 4,6 4 5 4 6
cue 1-6 1 1 1
safe t1

deadline() { REALMFS_TAKE=$there@t2 "$deploy/deadline/realmfs-deadline-task" "$@"; }
realmfs take begin "$shot" t2 --frames 1-6 --input "$A/assets" --output 'denoise=render/beauty.####.png'
deadline 1 6 "${save[@]}" 1 2 3 4 5 6
requeue t2 1-6 'by another step'
REALMFS_STEP=denoise deadline 1 6 "${save[@]}" 1 2 3 4 5 6
safe t2

# This Blender copies the asset, if it can.
mkdir "$T/bin" "$shot/scene"
cat >"$T/bin/blender" <<END
#!/bin/bash
while [[ \$1 != --render-output ]]; do shift; done
for f in \$(seq -f %04g \${6%..*} \${6#*..}); do cp "$A/assets/look.png" "\${2/'####'/\$f}.png" || cp "$T/old.png" "\${2/'####'/\$f}.png"; done
END
chmod +x "$T/bin/blender"
# flamenco JOB TAKE FRAMES INPUTS [FIXES]
flamenco() {
  node "$here/flamenco.js" "$deploy/flamenco/realmfs_take.js" "$(jq -n --arg shot "$shot" '$ARGS.positional as [$id, $take, $frames, $inputs, $fixes] |
    {jobID: $id, settings: {$shot, $take, $frames, $inputs, $fixes, output: "render/beauty.####", image_file_extension: ".png",
      blendfile: ($shot + "/scene/main.blend"), format: "PNG"}}' --args "$@")" | PATH=$T/bin:$PATH bash -e
}
cp "$T/new.png" "$A/assets/look.png"
flamenco job-1 t3 '1..3, 4-6' "$A/assets;"
cmp "$T/new.png" "$shot/.snap/t3/render/beauty.0006.png"

# A job that is requeued from its start goes on with its take, and its inputs. No other job does.
cp "$T/noisy.png" "$A/assets/look.png"
flamenco job-1 t3 1-6 "$A/assets"
cmp "$T/new.png" "$shot/render/beauty.0006.png"
exits 2 'with other frames or outputs' flamenco job-1 t3 1-5 "$A/assets"
exits 2 'has a take of that name already' flamenco job-2 t3 1-6 "$A/assets"

flamenco job-3 t3b 2 "$A/assets" t3
cmp "$T/noisy.png" "$shot/.snap/t3b/render/beauty.0002.png"
exits 125 look.png flamenco job-4 t4 1-6 ''
realmfs take cancel "$shot" t4
exits 2 'it has been cancelled' flamenco job-4 t4 1-6 ''

# A range may count down.
begin down
down() { REALMFS_TAKE=$there@down CUE_RANGE=$1 CUE_IFRAME=$2 CUE_CHUNK=$3 "$deploy/opencue/realmfs-cue-task" "${save[@]}" "${@:4}"; }
down 6-2x-2,5-1x2 4 3 4 2 5
down 4-1 3 1 3
requeue down 1,6 'not safe'
