# Needs: root setpriv
# The shard applies the rule for sticky directories too, but spares what the kernel has allowed.
cd "$A"
chmod 1777 .
touch theirs
fails 'not permitted' as 1001 rm -f theirs
setpriv --reuid 1001 --regid 1001 --clear-groups --inh-caps +fowner --ambient-caps +fowner rm -f theirs
is '' ls

# A user in a container has another number there, and other threads.
contained() { as 1001 unshare --user --map-root-user --pid --fork "$@"; }
if contained true; then
  touch theirs
  contained sh -ec 'mkdir dir; touch one two; mv one two; mv two dir; rm -r dir'
  fails 'not permitted' contained rm -f theirs
fi
