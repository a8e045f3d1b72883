mkdir -p "$A/show/shot"
echo one >"$A/show/shot/frame"
mkdir "$A/show/.snap/daily"
echo two >"$A/show/shot/frame"
mkdir "$B/show/shot/.snap/daily"
echo three >"$A/show/shot/frame"

# .snap is in every directory and in no listing, and shows ancestors' snapshots.
is $'.\n..\nframe' ls -a "$B/show/shot"
inherited=_daily_$(stat -c %i "$B/show")
is "$inherited"$'\ndaily' ls "$B/show/shot/.snap"
is $'one\none\ntwo' cat "$B/show/.snap/daily/shot/frame" "$B/show/shot/.snap/"{"$inherited",daily}/frame
mkdir "$A/show/newer"
is '' ls "$B/show/newer/.snap"

fails 'File exists' mkdir "$B/show/.snap/daily"
fails 'Invalid argument' mkdir "$B/show/.snap/_mine"
fails 'File name too long' mkdir "$B/show/.snap/$(printf 'n%.0s' {1..250})"
fails 'File exists' mkdir "$B/show/.snap"
fails 'No such file' rmdir "$B/show/.snap/none"
fails '' rmdir "$B/show/shot/.snap/$inherited"
fails '' rmdir "$B/show/newer/.snap"
fails '' mv -T "$B/show/newer" "$B/show/.snap"
fails '' mv "$B/show/.snap/daily" "$B/show/.snap/renamed"

# A name that another mount deletes and uses again means the new snapshot at once.
for text in four five; do
  rmdir "$A/show/.snap/daily"
  echo $text >"$A/show/shot/frame"
  mkdir "$A/show/.snap/daily"
  is $text cat "$B/show/.snap/daily/shot/frame"
done
rmdir "$A/show/.snap/daily"
fails 'No such file' cat "$B/show/.snap/daily/shot/frame"

# A snapshot follows its directory, and keeps it from being removed.
mv "$A/show/shot" "$A/published"
is two cat "$B/published/.snap/daily/frame"
rm "$B/published/frame"
fails 'Directory not empty' rmdir "$B/published"
rmdir "$B/published/.snap/daily" "$B/published"
