# The evidence that needs a real cluster: a rollback's record, a subdirectory's own snapshot, and the range that a snapshot keeps.
render() { for n in $(seq "$2" "$3"); do base64 -d >"$1.$n.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; done; }
await() { realmfs snapshot create "$@" --when-complete --timeout 1m; }
mkdir -p "$A/shot/render"
cd "$A/shot"
realmfs snapshot range . 1-4
render render/beauty 1 2
mkdir .snap/begun
render render/beauty 2 4 # A task is tried again. The snapshot keeps a range by which it had only half.
await render approved

render render/fog 1 4
await . foggy
realmfs snapshot rollback . begun --yes
rm render/*
render render/beauty 1 4
await . without-fog

render render/depth 1 4
await render only-here
rm render/depth.*
mkdir .snap/lost
fails 'render/depth.#.png: has been emptied since snapshot "only-here"' realmfs snapshot frames "$B/shot" lost
