# A task can read the frame that it is still writing, as sync does.
realmfs take begin "$shot" t1 --frames 1-4 --output 'render/beauty.####.png'
cat >"$T/read-back.py" <<'EOF'
import pathlib, sys
picture = pathlib.Path(sys.argv[1]).read_bytes()
with open(sys.argv[2], "wb", buffering=0) as out:
    out.write(picture)
    assert pathlib.Path(sys.argv[2]).read_bytes() == picture
EOF
task t1 1-2 'python3 $T/read-back.py $T/new.png $out || exit'
mkdir "$T/scratch"
for frame in 3 4; do cp "$T/new.png" "$T/scratch/beauty.000$frame.png"; done
realmfs pin --take "$there@t1" --frames 3-4 -- realmfs sync "$T/scratch" "$there/render"
safe t1
