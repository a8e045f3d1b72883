# A user who rearranges her own directories gets no way into another's closed one, and learns none of its names.
# Needs: root setpriv
hers() { setpriv --reuid 1001 --regid 1001 --clear-groups "$@"; }
install -d -o 1001 -g 1001 "$A/home"
cd "$A/home"
hers mkdir -p top/wrap/shot
mkdir -p top/wrap/shot/closed/inner
echo secret >top/wrap/shot/closed/inner/file
chmod 700 top/wrap/shot/closed
sequence=$(realmfs snapshot create top all --json | sed -n 's/.*"sequence": \([0-9]*\).*/\1/p')
hers sh -ec 'mv top/wrap/shot .; rmdir top/wrap; mkdir top/wrap; mv top/wrap .; mkdir -p wrap/shot/closed/guess; mv top wrap/shot/closed/inner'
[[ $(<"wrap/shot/closed/inner/.snap/_forerunner-$sequence/file") == secret ]]
for name in inner guess; do fails 'No such file' hers cat "wrap/shot/closed/$name/.snap/_forerunner-$sequence/file"; done
