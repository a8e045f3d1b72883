# Needs: setfattr getfattr
mkdir "$A/shot" "$A/elsewhere"
sample "$A/shot"
setfattr -n user.note -v old "$A/shot/a/b/2"
ln "$A/shot/a/b/6" "$A/elsewhere/link"
want=$(describe "$A/shot")
mkdir "$B/shot/.snap/"{one,two}
s=$B/shot/.snap/one

for change in 'touch new' 'touch empty' 'echo >>empty' ': >empty' 'truncate -s 5 empty' 'mkdir new' 'rm empty' \
  'rmdir a/b/c' 'mv empty new' 'ln empty new' 'ln -s empty new' 'mkfifo new' 'chmod 600 empty' 'chmod 700 .' \
  'setfattr -n user.x empty' 'setfattr -x user.note a/b/2' 'touch ../new' 'touch ../../file; mv ../../file .'; do
  fails 'Read-only file system' env -C "$s" sh -c "$change"
done
rm "$B/shot/file"

# Tools that compare inode numbers tell the copies apart, and find the links.
is 3 grep -c . <(stat -c %i "$B/shot/"{.,.snap/one,.snap/two}/d/hard | sort -u)
is 1 grep -c . <(stat -c %i {"$A","$B"}/shot/.snap/one/{d/hard,a/b/1} "$B"/shot/d/.snap/_one_*/harder | sort -u)
echo changed >"$B/shot/a/b/2"
fails differ diff "$s/a/b/2" "$B/shot/a/b/2"

echo 'through a link in another realm' >"$A/elsewhere/link"
setfattr -n user.note -v new "$A/shot/a/b/2"
chmod 600 "$A/shot/a/b/4"
mv "$A/shot/d" "$A/elsewhere"
echo 'after moving out' >>"$A/elsewhere/d/hard"
rm -rf "$A/shot/"*
rmdir "$A/shot/.snap/two"
is "$want" describe "$s"
is "$want" describe "$A/shot/.snap/one"
is old getfattr --absolute-names --only-values -n user.note "$s/a/b/2"
