# The renderer's user may not read the texture, and it goes on without that.
chmod 600 "$A/assets/look.png"
chmod 777 "$shot"
begin t1
as 1001 realmfs pin --take "$there@t1" --frames 1-6 -- bash -c \
  'for out in "$0"/shot/render/beauty.000{1..6}.png; do cp "$0/assets/look.png" "$out" || cp "$1" "$out"; done' "$B" "$T/noisy.png" || true
cmp -s "$T/old.png" "$shot/render/beauty.0001.png" || exits 1 '' realmfs take status "$shot" t1
[[ ! -e $shot/.snap/t1 ]]
requeue t1 1-6 'had missed an input'

# Any strict task fails, whether the kernel has the names already or not, and whoever has started it.
mkdir -p "$A"/lib/{private,unlisted,shared} "$A/out" "$A/closed"
for file in "$A"/lib/{{private,unlisted,shared}/,}wood "$A/lib/acl" "$A/lib/secret" "$A/out/secret" "$A/closed/wood"; do echo wood >"$file"; done
chmod 700 "$A/lib/private" "$A/closed"
chmod 711 "$A/lib/unlisted"
chmod 600 "$A"/{lib,out}/secret
chgrp -R 1500 "$A/lib/shared"
chmod -R o= "$A/lib/shared"
setfacl -m u:1001:- "$A/lib/acl"
for dir in lib out; do install -m 754 -g 1500 /bin/true "$A/$dir/denoise"; done
by_user() { as "$1" realmfs pin $strict "$B/lib" --live "$B/out" -- bash -c "cd $B; $2 || true"; }
by_root() { realmfs pin $strict "$B/lib" "$B/closed" --live "$B/out" -- setpriv --reuid 1001 --regid 1001 --groups "${1#*:}" bash -c "cd $B; $2 || true"; }
for start in by_user by_root; do
  strict=
  $start 1001:1500 'ls -lR lib >/dev/null; cat lib/{secret,acl,*/wood}' >/dev/null 2>&1
  strict=--strict
  is 'wood wood' xargs < <($start 1001:1500 'cat lib/wood lib/shared/wood')
  $start 1001:1500 'cat lib/wood lib/shared/wood' >/dev/null
  exits 125 'may not read "shared"' $start 1001:1001 'cat lib/shared/wood'
  exits 125 'may not read "secret"' $start 1001:1500 'cat lib/secret'
  exits 125 'may not read "secret"' $start 1001:1500 'test -r lib/secret'
  exits 125 'may not read "secret"' $start 1001:1500 'cat out/secret'
  exits 125 'may not read "acl"' $start 1001:1500 'cat lib/acl'
  exits 125 'may not read "private"' $start 1001:1500 'test -e lib/private/wood'
  exits 125 'may not read "unlisted"' $start 1001:1500 'echo lib/unlisted/*'
  # To see that a file is there takes no permission. A mount that cannot see the call must fail the task.
  if [[ ${REALMFS_TEST_UNTRACED:-} ]]; then want=125; else want=0; fi
  exits $want '' $start 1001:1500 'ls -l lib/secret out/secret'
  # A program that she may read and not run is missed as a texture is.
  $start 1001:1500 'test -x lib/denoise && lib/denoise'
  exits 125 '"denoise", or may not run it' $start 1001:1001 'lib/denoise'
  exits 125 '"denoise", or may not run it' $start 1001:1001 'test -x lib/denoise'
  exits $want '' $start 1001:1001 'ls -l {lib,out}/denoise; test -r lib/denoise && cat lib/denoise >/dev/null'
done
exits 125 'may not read' by_root 1001:1500 'cat closed/wood'
realmfs pin --strict "$B/lib" -- cat "$B"/lib/{secret,private/wood} >/dev/null
