# Needs: root setpriv
# Setuid and setgid go as on ext4, whichever mount has set them.
changes=('echo x >>"$0"' ': >"$0"' 'truncate -s 1 "$0"' 'fallocate -l 9999 "$0"' 'echo x | dd of="$0" conv=notrunc oflag=dsync')
for change in "${changes[@]}"; do
  # Without the group's right to execute, setgid is kept for a member of the group alone.
  for case in '2666 0 666' '2666 1001 2666' '6676 1001 676'; do
    read -r mode group left <<<"$case"
    echo code >"$A/program"
    chgrp "$group" "$A/program"
    chmod "$mode" "$A/program"
    as 1001 sh -c "$change" "$A/program" 2>/dev/null
    is "$left" stat -c %a "$A/program"
  done
done

# The writer's descriptor is older than the bits.
for redirection in '>>' '<>'; do
  echo code >"$A/program"
  chmod 777 "$A/program"
  eval "exec 3$redirection\"\$B/program\""
  as 1001 sh -c 'echo x >&3'
  chmod 6777 "$A/program"
  as 1001 sh -c 'echo x >&3'
  is 777 stat -L -c %a /dev/fd/3
  exec 3>&-
  is 777 stat -c %a - <"$A/program"
done

# So is the mode that the kernel has when it is asked for a new owner.
exec 3<"$B/program"
chmod 6755 "$A/program"
chown 1001 /dev/fd/3
is 755 stat -c %a - <"$A/program"
exec 3<&-

chmod 2644 "$A/program"
chown 1002 "$A/program"
is 2644 stat -c %a "$A/program"
mkdir -m 2775 "$A/team"
chown 1002 "$A/team"
chown '' "$A/team"
is 2775 stat -c %a "$A/team"
