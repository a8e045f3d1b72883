#!/usr/bin/env bash
# Backs up one snapshot of a directory with restic, and reads only the files that have
# changed since that directory's last backup.
#
#   restic-snapshot.sh DIR SNAPSHOT [RESTIC FLAGS]
#
# It takes the repository from restic's own variables, such as RESTIC_REPOSITORY.
set -euo pipefail

dir=$(realpath "$1") snapshot=$2
shift 2

# Each snapshot has its own path, so restic would not find the earlier backup by itself.
parent=$(restic snapshots --tag "$dir" --json | jq -r 'last.id // empty')

# Each snapshot also has its own inode numbers, which restic would take for changes.
cd "$dir/.snap/$snapshot"
restic backup . --tag "$dir" --tag "$snapshot" --ignore-inode ${parent:+--parent "$parent"} "$@"
