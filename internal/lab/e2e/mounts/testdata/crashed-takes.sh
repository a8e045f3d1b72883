# A killed task's retry writes nothing again. Whatever replaces finished contents does, however many versions back.
base64 -d >"$T/frame.png" <<<iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==
snapshots=0
# play SHOT STEP... takes steps such as "clear,save:2", which has what a task does and its frame.
play() {
  local step action dir frame
  for step in "${@:2}"; do
    dir=$1/000${step#*:} frame=$1/000${step#*:}/beauty.png
    [[ $1 != flat* ]] || dir=$1 frame=$1/beauty.${step#*:}.png
    mkdir -p "$dir"
    for action in $(tr , ' ' <<<"${step%:*}"); do
      case $action in
      save) cp "$T/frame.png" "$frame" ;;
      cut) head -c 20 "$T/frame.png" >"$frame" ;;
      die) bash -c 'exec 3>"$0"; printf "\x89PNG" >&3; kill -9 $$' "$frame" || true ;;
      log) echo begun >"$dir/render.log" ;;
      remove) rm -f "$frame" ;;
      clear) rm -r "$dir" && mkdir "$dir" ;;
      snap) mkdir "$1/.snap/scheduled$((++snapshots))" ;;
      esac
    done
  done
}
# judge VERDICT LAYOUT STEP... plays a new shot, and checks it and its copy, which has no snapshots. The step "since" gives that flag.
judge() {
  local shot=$2${BASH_LINENO[1]} top report step since=
  for step in "${@:3}"; do
    if [[ $step == since ]]; then since=--since=@$(date +%s.%N); else play "$shot" "$step"; fi
  done
  realmfs snapshot create "$shot" look --when-complete --mixed --timeout 1m
  realmfs sync "$shot" "$shot.copy"
  realmfs snapshot create "$shot.copy" look --when-complete --mixed --timeout 1m
  for top in "$shot" "$shot.copy"; do
    report=$(realmfs snapshot frames "$top" look ${since:+"$since"} --json 2>&1) || true
    [[ $report == *"\"verdict\": \"$1\""* ]] || { echo "$top is not $1: $report"; false; }
  done
}
# judged does that in the background, for three shots at a time.
judging=()
judged() {
  judge "$@" &
  judging+=($!)
  ((${#judging[@]} <= 2)) || wait "${judging[-3]}"
}
cd "$A"
realmfs snapshot range . 1-4

judged complete flat save:{1,2,3} die,die,snap,save:4
judged complete flat save:{1,2,3} die,remove,save:4
judged complete dirs log,save:{1,2,3} die,clear,log,save:4
judged complete flat save:{1,2,3,4} since save:{1,2,3} die,save:4
judged complete flat save:{1,2,3,4} since remove,{die,save}:1 remove,save:{2,3,4}
judged complete dirs save:{1,2,3,4} since clear,save:{1,2,3} clear,{die,save}:4
judged complete flat save:{1,2,3,4,3,4} since die,save:1 save:2 save,snap:3 save:4

# A frame that was cut short and closed is finished, and a removed log may have been a frame.
judged mixed flat save:{1,2,3} cut,cut,die,save:4
judged mixed flat save:{1,2,3} remove,{cut,die,cut,save}:4
judged mixed dirs log,save:{1,2,3} clear,log,{die,cut,save}:4
judged mixed dirs save:{1,2,3} log,clear,save:4

judged mixed flat save:{1,2,3,4} die,save:{1,2,3}
judged mixed flat save:{1,2,3,4} cut,cut,save:1
judged mixed flat save:{1,2,3,4} remove,{cut,save}:1
judged mixed flat save:{1,2,3,4} cut,snap,save:1
judged mixed dirs log,save:{1,2,3,4} die,clear,log,save:1
judged mixed dirs log,save:{1,2,3,4} clear,log,{die,save}:1
judged mixed flat save:{1,2,3,4} die,snap,save:1
judged mixed flat save:{1,2,3,4} die,save,snap:1

# Half a take leaves every frame saved equally often.
judged mixed flat save:{1,2,3} die,save:4 save:{1,2,3}
judged mixed flat save:{1,2,3} cut,snap,save:4 save:{1,2,3}
judged mixed flat save:{1,2,3} cut,save:4 save:{1,2,3}
judged mixed dirs save:{1,2,3} die,save:4 save:{1,2,3}
judged mixed dirs clear,save:{1,2,1,2,3,4} clear,clear,save:{3,4}

# A part of a further take follows a whole one, with retries and snapshots on the way.
judged mixed flat save:{1,2,3,4} since save:1 snap,save:2 save:{3,4} die,save:1
judged mixed flat save,die:1 since save:{2,3,4,1} snap,save:2 save:{3,4}
judged mixed flat save:{1,2,3,4} save:{3,4} since save:{1,2,3,4} snap,save:1
judged mixed flat save:{1,2,3,4} since die,save:1 save,snap:2 save:3 save,snap:4 save:{1,2}
judged mixed flat save:{1,2,3,4} since die,save,snap:1 save:{2,3,4} snap,save:1
judged mixed flat die,save:1 save:{2,3} die,save:4 since die,save:{2,4} save,snap:1 cut,save:3 save:{3,1,2}
wait "${judging[-2]}"
wait "${judging[-1]}"
