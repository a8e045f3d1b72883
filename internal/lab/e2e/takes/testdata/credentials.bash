# A render credential may do all that a job needs, also one that is limited to the show. One that only reads may not.
mounts=()
trap 'kill "${mounts[@]}"; wait' EXIT
node() {
  realmfs credential issue "$@" --role render --authority "$CLUSTER/tls/authority.pem"
  mkdir "$T/$1"
  realmfs mount "$T/$1" --metas "$METAS" --credential "$T/$1.pem" >/dev/null 2>&1 &
  mounts+=($!)
  until mountpoint -q "$T/$1"; do kill -0 $!; sleep 0.05; done
}
node submitter
node worker --dir "$CLUSTER" --subtree "/${A##*/}"
node reader --read-only
admin=$shot
A=$T/submitter/${A##*/} B=$T/worker/${A##*/}
shot=$A/shot there=$B/shot
begin t1
cp "$T/new.png" "$A/assets/look.png"
task t1 1-6 "$render"
cmp "$T/old.png" "$admin/.snap/t1/render/beauty.0001.png"
realmfs take begin "$there" t1b --fixes t1 --frames 1
realmfs take cancel "$there" t1b

reader=$T/reader/${A##*/}/shot
realmfs take status "$reader" t1
realmfs snapshot frames "$reader" t1
exits 2 read-only realmfs take cancel "$reader" t1
exits 2 read-only realmfs take begin "$reader" t2 --frames 1 --output 'render/b.#.png'
is 'begin-take submitter, create worker, begin-take worker, cancel-take worker, ' \
  jq -j '.[] | .action, " ", .credential, ", "' <(realmfs audit --dir "$CLUSTER" --json)

# A shot that is handed to a vendor does not bring its takes' pins.
studio=$(dirname "$admin")
mkdir -p "$studio/home/shot/scene" "$studio/outsourced"
echo confidential >"$studio/home/shot/scene/contract"
realmfs take begin "$studio/home/shot" t1 --frames 1 --input "$studio/home/shot/scene" --output 'render/b.#'
rm "$studio/home/shot/scene/contract"
mv "$studio/home/shot" "$studio/outsourced/"
node vendor --dir "$CLUSTER" --subtree "/${A##*/}/outsourced"
handed=$T/vendor/${A##*/}/outsourced/shot
exits 125 'could not reach it' realmfs pin --take "$handed@t1" -- cat "$handed/scene/contract"
realmfs take begin "$handed" t2 --frames 1 --input "$handed/scene" --output 'render/b.#'
realmfs pin --take "$handed@t2" -- ls "$handed/scene"

# Above its subtrees a limited node cannot tell what exists, so a strict task fails. Inside them it can.
mkdir "$studio/library"
top=${handed%/*/*}
exits 125 'which exists' realmfs pin --strict "$handed/scene" -- sh -c 'cat "$0"; true' "$top/library/tex"
exits 125 'has failed: no such file' realmfs pin --strict --live "$top" -- sh -c 'cat "$0"; true' "$top/library/tex"
realmfs pin --strict "$handed/scene" --live "$handed/render" -- sh -c 'cat "$0"/absent "$0"/render/absent; true' "$handed"
