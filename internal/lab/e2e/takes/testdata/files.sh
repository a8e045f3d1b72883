# The verdict goes by files, however takes split them up and spell them.
# save TAKE FIRST-LAST PICTURE: those frames are named without padding.
save() { task "$1" "$2" 'cp $T/'"${3:-old}"'.png $dir/b.$((10#$f)).png'; }
declare_take() { realmfs take begin "$shot" "$1" --frames "$2" --output "render/b.${3:-####}.png" >/dev/null; }

# Two jobs split a range. Each is judged for its part, and together they have the range and one size.
declare_take head 1001-1002
declare_take tail 1003-1004 '#'
save tail 1003-1004
verdict 1 'Requeue: 1001-1002'
exits 1 'Requeue: 1001-1002' realmfs snapshot frames "$shot" tail
save head 1001-1002 small
verdict 1 'differ in the size'
save head 1001-1002
verdict 0 'Safe to review'
verdict 0 'Safe to review' --range 1001-1004
verdict 1 'does not have all of the frames 1001-1005' --range 1001-1005

# Frames beyond the takes are checked as any others, unless a range puts them outside.
head -c 30 "$T/old.png" >"$shot/render/b.1005.png"
verdict 1 'no take declares render/b.####.png'
verdict 0 'Safe to review' --range 1001-1004
verdict 0 'Safe to review' --ignore b.1005.png
rm "$shot/render/b.1005.png"

# Another padding names the same files.
declare_take whole 1001-1004 '##'
exits 125 '"whole" has replaced take "head"' save head 1001-1001
save whole 1001-1004
verdict 0 'Safe to review'

# A take over a part of another makes a mixed sequence, unless it is a fix.
declare_take part 1002
save part 1002-1002
verdict 1 'is no fix of take "whole"'
exits 1 'is no fix of take "whole"' realmfs snapshot frames "$shot" part
realmfs take cancel "$shot" part
realmfs take begin "$shot" fix --fixes whole --frames 1002 --output 'render/b.#.png'
save fix 1002-1002
verdict 0 'Safe to review'
realmfs snapshot create "$shot" dailies --when-complete --timeout 1m

# If most frames have the wrong size, requeuing what the status names still helps.
save whole 1003-1004 small
save fix 1002-1002 small
requeue fix 1001-1004 'may be the wrong ones'
save whole 1003-1004
save fix 1002-1002

# A cancelled take gives up its own frames, and not a pass that it has removed.
for f in 1 2 3; do cp "$T/old.png" "$shot/render/fog.$f.png"; done
touch -d '1 hour ago' "$shot"/render/fog.*
mkdir "$shot/.snap/foggy"
realmfs take begin "$shot" fog --frames 1-3 --output 'render/fog.#.png'
rm "$shot"/render/fog.*
realmfs take cancel "$shot" fog
verdict 1 'no take declares render/fog.#.png'

# A job that is begun again must be the same job.
again() { realmfs take begin "$shot" again --job 7 --frames 1001 --output 'render/b.#.png' "$@"; }
mkdir -p "$A"/software/v{1,2}
ln -s v1 "$A/software/current"
again --input "$A/software/current"
ln -sfn v2 "$A/software/current"
again --input "$A/software/current"
exits 2 'other inputs' again --input "$A/assets"
exits 2 'other inputs' again
exits 2 'another --fixes' again --input "$A/software/current" --fixes fix

# Blender pads a negative frame's digits, and then adds the minus. Either name will do, but not both.
realmfs take begin "$shot" preroll --frames=-2-0 --output 'pre/b.####.png'
realmfs pin --take "$there@preroll" --frames=-2-0 -- sh -c 'for f in -0002 -001 0000; do cp "$0" "$1/pre/b.$f.png"; done' "$T/old.png" "$there"
safe preroll
cp "$T/new.png" "$shot/pre/b.-002.png"
requeue preroll -2 'there twice'
rm "$shot/pre/b.-002.png"

# Nothing is safe while a copy into its directory is unfinished.
for dir in "$shot" "$shot/pre"; do
  touch "$dir/.realmfs-sync-unfinished"
  exits 1 'a copy into it is under way' realmfs take status "$shot" preroll
  rm "$dir/.realmfs-sync-unfinished"
done
safe preroll
