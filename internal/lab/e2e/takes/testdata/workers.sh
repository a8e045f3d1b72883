# A process that serves many tasks has no record while it runs. A layer that is rendered beside it does not outdate its frames.
layer() { realmfs take begin "$shot" "$1" --frames 1 --input "$shot" --output "render/${1%?}/f.#.txt" >/dev/null; }
draw() { realmfs pin --take "$there@$1" --frames 1 -- sh -c 'echo "$0" >"$1"' "$1" "$there/render/${1%?}/f.1.txt"; }
for round in 1 2; do
  if ((round == 1)); then layer bg1; layer fg1; else layer fg2; layer bg2; fi
  draw bg$round
  rm -f "$T/reached" "$T/go"
  realmfs pin --take "$there@fg$round" -- sh -c 'echo fg >"$0"; touch "$1/reached"; until [ -e "$1/go" ]; do sleep 0.02; done' "$there/render/fg/f.1.txt" "$T" &
  worker=$!
  until [[ -e $T/reached ]]; do kill -0 $worker; sleep 0.02; done
  realmfs take accept "$shot" fg$round --frames 1
  safe fg$round
  ((round == 2)) || { touch "$T/go"; wait $worker; }
done

# A later one may, until the record shows that it was not read.
layer bg3
draw bg3
requeue fg2 1 'was not recorded'
touch "$T/go"
wait $worker
verdict 0 'Safe to review'
