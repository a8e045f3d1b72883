# Needs: root setpriv
cp "$(command -v realmfs)" "$T/realmfs"
chmod 755 "$T"
mkdir -p "$A/shot/render/beauty"
cd "$A/shot"
echo one | tee scene render/beauty/frame >/dev/null
chown 1001 .
mkdir .snap/monday
rm -r scene render

# The undo that is printed removes what the rollback brought back, and can be undone in turn.
for user in 0 1001; do
  roll() { as $user "$T/realmfs" snapshot rollback "$@" --yes | awk 'END { print $NF }'; }
  for path in scene render; do
    undo=$(roll $path monday)
    diff -r "$B/shot/$path" .snap/monday/$path
    redo=$(roll $path "$undo")
    is '' ls "$B/shot"
    fails 'did not exist then' realmfs snapshot rollback $path "$undo" --yes
    undo=$(roll $path "$redo")
    diff -r "$B/shot/$path" .snap/monday/$path
    roll $path "$undo" >/dev/null
  done
done

# With any other snapshot, that is taken for a mistake.
touch new
fails 'did not exist then' realmfs snapshot rollback new monday --yes
is new ls "$B/shot"

# Anybody can give a snapshot such a name, which gives no right to what is moved in afterwards.
mkdir ../theirs .snap/before-rollback-forged
echo one >../theirs/frame
mv ../theirs .
fails 'moved there since' as 1001 "$T/realmfs" snapshot rollback theirs before-rollback-forged --yes
is one cat theirs/frame
