# Every script starts with this. $A and $B are one new directory through two
# mounts, and $T is a local one. $METAS says where the cluster is, and
# $EXAMPLES where the scripts in docs/examples are.
set -eEuo pipefail
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
umask 022

# is WANT COMMAND...: the command prints exactly this.
is() {
  local want=$1 got
  shift
  got=$("$@")
  [[ $got == "$want" ]] || { echo "$*: got '$got', want '$want'" >&2; return 1; }
}

# fails TEXT COMMAND...: the command fails and says this.
fails() {
  local want=$1 got
  shift
  if got=$("$@" 2>&1); then got="success: $got"; elif [[ $got == *"$want"* ]]; then return 0; fi
  echo "$*: got '$got', want a failure with '$want'" >&2
  return 1
}

# as UID[:GROUP] COMMAND...: as a user whose own group has the same number.
as() {
  local user=${1%:*} groups=--clear-groups
  [[ $1 != *:* ]] || groups=--groups=${1#*:}
  shift
  setpriv --reuid="$user" --regid="$user" "$groups" --inh-caps=-all "$@"
}

# describe DIR: all that a copy or a snapshot must keep, of everything in it.
describe() {
  (cd "$1" && find . -mindepth 1 \( -type d -printf '%p %M %U:%G %T@\n' -o -printf '%p %M %U:%G %T@ %s %n %l\n' \) | sort &&
    find . -type f -exec md5sum {} + | sort)
}

# sample DIR: makes a tree with one of everything.
sample() {
  mkdir -p "$1"/{a/b/c,d,'with space'}
  for i in 1 2 3 4 5 6; do head -c $((i * i * 40001)) /dev/urandom >"$1/a/b/$i"; done
  : >"$1/empty"
  ln "$1/a/b/1" "$1/d/hard"
  ln "$1/a/b/1" "$1/d/harder"
  ln -s ../a/b/2 "$1/d/soft"
  mkfifo "$1/d/pipe"
  echo end | dd of="$1/sparse" bs=1M seek=9 status=none
  chmod 4751 "$1/a/b/3"
  chmod 1777 "$1/a/b/c"
  touch -d '2001-02-03 04:05:06.123456789' "$1/a/b/4" "$1/a"
}
