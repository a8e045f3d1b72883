# Frames that were accepted do not count once an operator has given their data up for lost.
realmfs take begin "$shot" t1 --frames 1-2 --output 'render/beauty.####.png'
task t1 1-2 'cp $T/old.png $out'
safe t1
cp "$shot/.takes/t1" "$T/declaration"
realmfs down --dir "$CLUSTER"
rm -r "$CLUSTER"/data/store.*
realmfs up --dir "$CLUSTER" --detach
until said=$(realmfs status --dir "$CLUSTER") && [[ $said == *--give-up* && $said != *'not answer'* ]]; do sleep 0.1; done
realmfs fsck --dir "$CLUSTER" --patience 1s --give-up --yes
cp "$T/declaration" "$shot/.takes/t1"
requeue t1 1-2 'given up for lost'
verdict 1 'given up for lost'
task t1 1-2 'cp $T/old.png $out'
safe t1

# A renderer goes on without a texture that is lost. A retry that skips its frames does not make those good.
begin t2
exits 125 'has lost data' task t2 1-1 'cp $look $out || cp $T/noisy.png $out' # The read waits for a minute.
exits 125 'had missed an input' task t2 1-1 :
task t2 1-1 'cp $T/new.png $out'
