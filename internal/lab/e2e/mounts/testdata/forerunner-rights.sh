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

# Nor does she if the closed directory was above the removed one.
mkdir -p show/bids/work/heron show/sq
chmod 700 show/{bids,sq}
sequence=$(realmfs snapshot create show one --json | sed -n 's/.*"sequence": \([0-9]*\).*/\1/p')
rm -r show/{bids/work,sq}
mkdir -m 777 show/{bids/work,sq}
chmod 755 show/bids
shoot() {
  hers mkdir "$1"
  for n in 1 2; do base64 -d >"$1/beauty.$n.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==; done
  hers realmfs snapshot create "$1" dailies --when-complete --range 1-2 --timeout 1m
}
for name in heron egret; do
  fails 'closed directory' shoot show/bids/work/$name
  fails 'No such file' hers ls "show/bids/work/$name/.snap/_forerunner-$sequence"
done
# One that had no subdirectory can have had no shot.
shoot show/sq/010
