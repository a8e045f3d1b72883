# Sourced by the reproducers of wrong verdicts.
base64 -d >"$tmp/frame.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==

# shot DIR: makes a directory with the range 1-4.
shot() { mkdir -p "$1" && realmfs snapshot range "$1" 1-4 >/dev/null || unsure "no shot"; }

# render PASS FRAME...
render() { local n; for n in "${@:2}"; do cat "$tmp/frame.png" >"$1.$n.png" || unsure "cannot write"; done; }

# await DIR NAME [FLAGS...]: succeeds once the directory is called safe.
await() { realmfs snapshot create "$@" --when-complete --timeout 1m; }
