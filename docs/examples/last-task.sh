#!/bin/sh
# The last task of a render job: last-task.sh SHOT NAME [START]
# START is when the job was submitted, such as @1799082000. Without it, only a first render passes.
# The task may begin while others still render, on any machine. The shot needs a range:
#   realmfs snapshot range SHOT 1001-1096
set -eu
realmfs snapshot create "$1" "$2" --when-complete ${3:+--since "$3"} --timeout 2h
# This line is reached only with a snapshot in which every frame is there, whole, and written once since START.
# A task that ran twice fails it. Declare the job with 'realmfs take begin' to allow for that.
echo "Ready for dailies: $1/.snap/$2"
