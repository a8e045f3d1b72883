# A process that serves many tasks has no record while it runs. A new layer that is rendered beside it does not outdate its frames.
layer() { realmfs take begin "$shot" "$1" --frames 1 --input "$shot${2:-}" --output "render/${1%?}/f.#.txt" >/dev/null; }
draw() { realmfs pin --take "$there@$1" --frames 1 -- sh -c 'cat "$2" >"$1"; echo "$0" >>"$1"' "$1" "$there/render/${1%?}/f.1.txt" "${2:-/dev/null}"; }
layer bg1
layer fg1
draw bg1
realmfs pin --take "$there@fg1" -- sh -c 'echo fg >"$0"; touch "$1/reached"; until [ -e "$1/go" ]; do sleep 0.02; done' "$there/render/fg/f.1.txt" "$T" &
worker=$!
until [[ -e $T/reached ]]; do kill -0 $worker; sleep 0.02; done
realmfs take accept "$shot" fg1 --frames 1
safe fg1

# A later one may, until the record shows that it was not read.
layer bg2
draw bg2
requeue fg1 1 'was not recorded'
touch "$T/go"
wait $worker
verdict 0 'Safe to review'

# unrecorded TAKE SOURCE: draws it from a layer, and loses the record.
unrecorded() {
  draw "$1" "$there/render/$2/f.1.txt"
  rm "$shot/.takes/.reads/$(printf %016x "$(jq -r .id "$shot/.takes/$1")")"-*
  safe "$1"
}

# A take that is begun beside a comp, and replaces what that has read, outdates it. So it does all that is made from the comp.
layer comp1
layer bg3
unrecorded comp1 bg
layer grade1 /render/comp
unrecorded grade1 comp
draw bg3
requeue comp1 1 'was not recorded'
requeue grade1 1 'outdated themselves'

# It does so too if each of the two writes in the other's input.
layer bg4 /render/comp@comp1
draw bg4
layer comp2 /render/bg
unrecorded comp2 bg
layer bg5 /render/comp@comp1
draw bg5
requeue comp2 1 'was not recorded'
