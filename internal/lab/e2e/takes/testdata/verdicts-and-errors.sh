# A verdict exits with 1, and an error with 2. With --json either prints exactly one value.
# reports STATUS FILTER COMMAND...: jq's filter holds for that value.
reports() {
  local status=0
  realmfs "${@:3}" --json >"$T/report" 2>"$T/said" || status=$?
  [[ $status == "$1" && -s $T/said ]] && jq -es "length == 1 and (.[0] | $2)" "$T/report" >/dev/null || { cat "$T/said" "$T/report"; return 1; }
}
mkdir "$A/plain" "$A/plain/.snap/empty" "$A/plain/.snap/kept"
reports 1 '.ready == false' snapshot frames "$A/plain" empty
reports 1 '.error | test("range is unknown")' snapshot create "$A/plain" --when-complete
reports 2 '.error | test("cannot check")' snapshot frames "$A/plain" misspelt
reports 2 '.error | test("unknown flag")' snapshot frames "$A/plain" empty --rnage 1-2
reports 2 '.error | test("did you mean frames")' snapshot framez "$A/plain" empty
reports 2 '.error | test("that name already")' snapshot create "$A/plain" empty
reports 2 '.error | test("no such file")' who "$A/absent"
begin t1
reports 1 '.safe == false' take status "$shot" t1
reports 1 '.error | test("no snapshot")' take wait "$shot" t1 --timeout 0s
reports 2 '.error | test("no such take")' take status "$shot" t11
is '' sh -c 'realmfs take status "$0" t11 2>/dev/null || true' "$shot"
