# Needs: git
git config --global user.name Tester
git config --global user.email tester@example.com
git config --global maintenance.auto false
git init -q -b main "$T/origin"
sample "$T/origin"
git -C "$T/origin" add -A
git -C "$T/origin" commit -qm first

git clone -q --no-local "$T/origin" "$A/work"
for i in 1 2 3; do
  echo "$i" >>"$A/work/a/b/$i"
  git -C "$A/work" commit -qam "change $i"
  mkdir "$B/work/.snap/$i"
done
git -C "$B/work" gc -q
git -C "$A/work" fsck --full --strict
is '' git -C "$B/work" status --porcelain
git clone -q "$B/work" "$B/linked"
git -C "$A/linked" fsck --full
git -C "$A/work/.snap/2" fsck --full
is 'change 2' git -C "$A/work/.snap/2" log -1 --format=%s
