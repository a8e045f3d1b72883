# Plays docs/supervisors.md. Each command must succeed, unless the page shows its error, and print what the page shows.
page=$(dirname "${BASH_SOURCE[0]}")/../../../../../docs/supervisors.md
cd "$A"

# shows COMMAND LINE...: lines that have a time or a size, or stand for others, are not compared.
shows() {
  local said status=0 line
  said=$(eval "${1/snapshot rollback/snapshot rollback --yes}" 2>&1) || status=$?
  [[ $status == 0 || ${*: -1} == 'realmfs: '* ]] || { echo "$1 failed: $said"; return 1; }
  for line in "${@:2}"; do
    [[ $line == *2027-* || $line == *'FREES '* || $line == *'/shows/'* || $line == *' PATH '* || $line == ... ]] ||
      grep -qFx -- "$line" <<<"$said" || { printf '%s printed\n%s\nand not\n%s\n' "$1" "$said" "$line"; return 1; }
  done
}

command=() shown=0
while IFS= read -r -u 9 line; do
  if [[ ${#command[@]} -gt 0 && $line == '    '[!$]* ]]; then
    command+=("${line#    }")
    continue
  fi
  [[ ${#command[@]} == 0 ]] || { shows "${command[@]}"; shown=$((shown + 1)); }
  command=()
  case $line in
    '    $ cd '*) eval "${line#    $ }" ;;
    '    $ '*) command=("${line#    $ }") ;;
    '    go install'* | '    realmfs up'* | '    cd ~'*) ;;
    '    '*) eval "${line/--timeout 2h/--timeout 2m}" ;;
  esac
done 9<"$page"
((shown >= 9))
realmfs snapshot schedule remove "$A" auto
