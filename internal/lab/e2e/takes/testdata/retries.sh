# Tasks are killed, retried and run twice.
begin t1
skip='[[ -e $out ]] || cp $look $out'
exits 137 '' task t1 1-3 '[[ $f != 0003 ]] || kill -9 $$; cp $look $out'
requeue t1 1-6 'not accepted'
task t1 1-3 "$skip"
requeue t1 4-6 missing

# What a killed task has left half written is skipped too.
exits 137 '' task t1 4-4 'exec 3>$out; echo -n half >&3; kill -9 $$'
exits 125 'cut short' task t1 4-5 "$skip"
requeue t1 4-6 'not accepted'
exits 125 missing task t1 4-6 '[[ $f == 0006 ]] || cp $look $out'
exits 125 empty task t1 4-6 ': >$out'
exits 3 '' task t1 4-6 'cp $look $out; [[ $f != 0006 ]] || exit 3'
requeue t1 4-6 'not accepted'
task t1 4-6 "$skip"
safe t1

# A duplicate that is killed has left a whole checkpoint.
exits 137 '' task t1 2-2 'cp $T/noisy.png $out; kill -9 $$'
requeue t1 2 'not accepted'
held t1 2-2 "$render" :
exits 137 '' task t1 2-2 'cp $T/noisy.png $out; kill -9 $$'
ends 125 'by another task meanwhile'

# Two runs write one frame at the same time.
held t1 2-2 'exec 3>$out; head -c 60 $T/noisy.png >&3' 'tail -c +61 $T/noisy.png >&3'
task t1 2-2 "$render"
ends 125 'partly written'
task t1 2-2 'cp $look $out.tmp; mv $out.tmp $out'
safe t1

task t1 5-5 'cp $T/small.png $out'
requeue t1 1-6 'of another size'
is 5 jq -r '.problems[] | select(.fault | startswith("of another size")) | .frames' <(realmfs take status "$shot" t1 --json 2>/dev/null || true)
exits 125 'hard link' task t1 5-6 'rm $out; [[ $f == 0005 ]] && cp $look $out || ln $dir/beauty.0005.png $out'
exits 125 'not a regular file' task t1 6-6 'ln -sf beauty.0001.png $out'

# A writer that does not truncate must overwrite all of the last take's bytes.
rm "$shot/render/beauty.0006.png"
task t1 5-6 "$render"
begin t2
exits 125 'partly written' task t2 1-6 'head -c 60 $look | dd of=$out conv=notrunc status=none'
task t2 1-6 'dd if=$T/new.png of=$out bs=16 conv=notrunc,fsync status=none'
safe t2

# A format that cannot be checked counts only from the task that has written it.
realmfs take begin "$shot" sim --frames 1-2 --output 'render/smoke.####.bgeo'
exits 1 '' task sim 1-2 'echo half >$dir/smoke.$f.bgeo; exit 1'
exits 125 'cannot be checked' task sim 1-2 '[[ -e $dir/smoke.$f.bgeo ]] || echo all >$dir/smoke.$f.bgeo'
exits 125 'cannot be checked' task sim 1-2 '(exec >$dir/smoke.$f.bgeo; echo half; kill -9 $BASHPID) || true'
task sim 1-2 'echo all >$dir/smoke.$f.bgeo'
task sim 1-2 :
safe sim

# A frame is written through a mapping that outlives its descriptor.
cat >"$T/map.py" <<'END'
import mmap, os, sys
data, fd = open(sys.argv[1], "rb").read(), os.open(sys.argv[2], os.O_RDWR | os.O_TRUNC)
os.ftruncate(fd, len(data))
mapping = mmap.mmap(fd, len(data))
os.close(fd)
mapping[:] = data
os._exit(0)
END
task t2 3-3 'python3 $T/map.py $look $out'
cmp "$T/old.png" "$shot/render/beauty.0003.png"
safe t2

# A renderer's child dies after it has written a whole picture. Acceptance clears that.
task t2 1-1 'bash -c "exec 3>$out; cat $look >&3; kill -9 \$\$" || true'
safe t2
