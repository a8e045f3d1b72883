#!/bin/sh
# The last task of a render job: last-task.sh SHOT NAME
# It may start while other tasks still render, on any machine. The shot needs a range:
#   realmfs snapshot range SHOT 1001-1096
set -eu
realmfs snapshot create "$1" "$2" --when-complete --timeout 2h
# This line is reached only with a snapshot in which every frame is there and whole.
echo "Ready for dailies: $1/.snap/$2"
