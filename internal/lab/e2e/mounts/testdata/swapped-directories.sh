# A path that led to another directory in the snapshot is refused, however it is given.
cd "$A"
mkdir -p shot/{render,next}/beauty shot/wip
echo approved >shot/render/take
echo rejected >shot/next/take
mkdir shot/.snap/approved
mv shot/render shot/old
mv shot/next shot/render
ln -s shot/render link

for path in shot/render shot/render/. shot/render/beauty link/; do
  fails 'what had its path then' realmfs snapshot frames $path approved
  fails 'what had its path then' realmfs snapshot diff $path approved
done
fails 'what had its path then' realmfs snapshot rollback shot/render approved --yes
fails 'what had its path then' realmfs snapshot rollback shot/render/take approved --yes
fails 'what had its path then' realmfs snapshot clone shot/render approved copy
is 'No changes.' realmfs snapshot diff shot/render "_approved_$(stat -c %i shot)"

# What was only renamed is still found, and the refusal's advice works.
mv shot/wip shot/final
is 'No changes.' realmfs snapshot diff shot/final approved
mv shot/render shot/rejected
realmfs snapshot rollback shot/render approved --yes
is approved cat shot/render/take
