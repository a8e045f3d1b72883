# shellcheck shell=bash
# What the scripts here have in common. They source this file.

fail() { echo "$0: $*" >&2; exit 1; }

# install_packages PACKAGE... installs those of Debian's packages that are missing.
install_packages() {
  local package missing=()
  for package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  if ((${#missing[@]})); then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
  fi >&2
}

# eventually COMMAND... repeats a command until it succeeds, for four minutes at most.
eventually() {
  local deadline=$((SECONDS + 240))
  until "$@"; do
    ((SECONDS < deadline)) || return 1
    sleep 0.5
  done
}

# stop_peer DIR kills and unmounts another file system's cluster. A process id may have been
# reused, so only a process whose command names DIR is killed.
stop_peer() {
  local file pid
  for file in "$1"/run/*.pid; do
    [[ -e $file ]] || continue
    pid=$(cat "$file")
    while grep -qsF "$1/" "/proc/$pid/cmdline" && kill -KILL "$pid"; do sleep 0.1; done
    rm "$file"
  done
  for file in "$1"/mnt/*; do umount --lazy --no-canonicalize "$file" || true; done
} 2>/dev/null

# start_peer DIR COMMAND... makes a cluster's directory, and logs the command that starts it.
start_peer() {
  [[ ! -e $1 ]] || fail "$1 exists; a cluster needs a new directory"
  mkdir -p "$1"/{run,log,data}
  advice="$0: the cluster did not start; see $1/log, and run: $0 down $1"
  exec 3>&2
  trap '(($? == 0)) || echo "$advice" >&3' EXIT
  "${@:2}" &>"$1/log/start.log"
}
