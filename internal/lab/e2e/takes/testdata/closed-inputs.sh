# A take's pins show nobody what she could not reach, then or now.
mkdir -p "$A/vault/assets"
chmod 777 "$shot"
mkdir "$A/.snap/monday"
chgrp 1500 "$A/vault"
chmod 750 "$A/vault"
echo embargoed >"$A/vault/assets/ending"
realmfs take begin "$shot" t1 --frames 1 --input "$A/vault/assets" --output 'render/b.#'
reads=(realmfs pin --take "$there@t1" -- cat "$B/vault/assets/ending")
is embargoed as 1501:1500 "${reads[@]}"
is embargoed as 1501:1500 realmfs pin "$B@monday" --live "$there" -- "${reads[@]}"
fails 'permission denied' as 1502 "${reads[@]}"
fails 'permission denied' as 1502 realmfs pin "$B@monday" --live "$there" -- "${reads[@]}"

# The vault is cleared and opened.
rm "$A/vault/assets/ending"
chmod 755 "$A/vault"
realmfs take begin "$shot" fix --fixes t1 --frames 1
for take in t1 fix; do
  [[ $take == fix ]] || realmfs take begin "$shot" other --frames 1 --output 'other/b.#' >/dev/null
  jq --slurpfile from "$shot/.takes/$take" '.id = $from[0].id | .inputs = $from[0].inputs' "$shot/.takes/other" >"$T/edited"
  cp "$T/edited" "$shot/.takes/other"
  fails 'could not reach it' as 1502 realmfs pin --take "$there@other" -- cat "$B/vault/assets/ending"
done
changes_user() { realmfs pin --take "$there@other" -- setpriv --reuid 1502 --regid "$1" --clear-groups cat "$B/vault/assets/ending"; }
fails 'Permission denied' changes_user 1502
is embargoed changes_user 1500
is embargoed as 1501:1500 realmfs pin --take "$there@other" -- cat "$B/vault/assets/ending"
