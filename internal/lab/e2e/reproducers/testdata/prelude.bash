# Sourced by each reproducer's `run`, which runs as root from the project's root.
# A reproducer exits 0 if the system was right, 1 if the bug showed, and 2 if it could not tell.
set -uo pipefail
here=$(cd "$(dirname "$0")" && pwd)
tmp=$(mktemp -d) && chmod 755 "$tmp"
dir=$tmp/c A=$tmp/c/mnt/0 B=$tmp/c/mnt/1 C=$tmp/c/mnt/2
export PATH=$tmp/bin:$PATH PYTHONDONTWRITEBYTECODE=1

right() { echo "right${*:+: $*}"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
unsure() { echo "cannot tell: $*"; exit 2; }

[[ -d cmd/realmfs ]] || unsure "run this from the project's root"

# build: puts this checkout's realmfs on the path.
build() {
  [[ -x $tmp/bin/realmfs ]] && return
  if [[ ${REALMFS_TEST_BINARY:-} ]]; then
    install -D "$REALMFS_TEST_BINARY" "$tmp/bin/realmfs"
  else
    go build -o "$tmp/bin/" ./cmd/realmfs
  fi || unsure "it does not build"
}

# up [FLAGS...]: starts a cluster in $dir, or whichever of its nodes are not running.
up() {
  build
  realmfs up --dir "$dir" --detach "$@" >"$tmp/up.log" 2>&1 || unsure "no cluster: $(tail -n 1 "$tmp/up.log")"
}

# pid NODE: the process of meta.0, store.3, mount.1 and so on.
pid() { cat "$dir/run/$1.pid"; }

# as UID COMMAND...
as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }

# A reproducer that makes more than the cluster defines its own `undo`.
undo() { :; }
trap '[[ -d $dir ]] && realmfs down --dir "$dir" >/dev/null 2>&1; undo; rm -rf --one-file-system "$tmp"' EXIT
trap 'exit 2' TERM INT
