# Needs: root setpriv setfacl unshare
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
mkdir "$A/plates" "$A/publish"
echo confidential >"$A/plates/f"
chown -R 1001:2000 "$A/plates"
chmod 640 "$A/plates/f"
chgrp 3000 "$A/publish"
chmod 2775 "$A/publish"

# Both groups have one number in there. The second run meets the first one's copy.
for _ in 1 2; do
  fails 'could not be kept' as 1001:2000,3000 unshare --user --map-root-user "$T/realmfs" sync "$A/plates" "$A/publish/copy"
  is confidential cat "$B/publish/copy/f"
  fails 'Permission denied' as 1002:3000 cat "$B/publish/copy/f"
done

# Within one group, nothing is lost.
chgrp 2000 "$A/publish"
chmod 2775 "$A/publish" "$A/plates"
as 1001:2000,3000 unshare --user --map-root-user "$T/realmfs" sync "$A/plates" "$A/publish/same" >/dev/null
is '640 2000' stat -c '%a %g' "$B/publish/same/f"

# A local copy that may be right is reported, and left alone.
confined() { as 1001:2000,3000 unshare --user --map-current-user "$T/realmfs" "$@"; }
realmfs sync "$A/plates" "$T/copy" >/dev/null
fails 'could not be kept' confined sync "$A/plates" "$T/copy"
is '640 2000' stat -c '%a %g' "$T/copy/f"

# ACLs look the same in there, whichever users they name.
setfacl -m u:2001:r "$A/plates/f" "$A/publish/same/f"
confined sync "$A/plates" "$A/publish/same" >/dev/null
is confidential as 2001 cat "$B/publish/same/f"
setfacl -x u:2001 -m u:2002:r "$A/plates/f"
fails 'could not be kept' confined sync "$A/plates" "$A/publish/same"
fails 'Permission denied' as 2001 cat "$B/publish/same/f"

# Where that number is mapped too, it is kept like any other.
mkdir "$A/web"
touch "$A/web/f"
chown 33:65534 "$A/web/f"
mkfifo "$T/entered" "$T/mapped"
contained() {
  unshare --user sh -c 'echo >"$T/entered"; read -r _ <"$T/mapped"; exec realmfs "$@"' sh "$@" >/dev/null &
  read -r _ <"$T/entered"
  echo '0 0 65536' | tee "/proc/$!/uid_map" >"/proc/$!/gid_map"
  echo >"$T/mapped"
  wait $!
}
contained sync "$A/web" "$A/web2"
is 33:65534 stat -c %u:%g "$B/web2/f"

# Unless nothing can tell it from an id that is not.
chown 100500:100600 "$A/web/f"
chmod 6775 "$A/web/f"
fails 'could not be kept' contained sync "$A/web" "$T/web"
is 755 stat -c %a "$T/web/f"
