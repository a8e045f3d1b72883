# Needs: root setpriv unshare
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
