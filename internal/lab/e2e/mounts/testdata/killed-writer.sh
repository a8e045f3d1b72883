# Needs: python3
# No check can tell whether these caches are whole, so only the way that their writers ended speaks against them.
mkdir "$A/shot"
cd "$A/shot"
realmfs snapshot range . 1-2
await() { realmfs snapshot create "$B/shot" "$1" --when-complete --timeout 1m --trust '*.abc' --mixed; }
# save FILE CODE writes a part of a file, and then runs some Python.
save() { python3 -c "import os, threading, time; f = os.open('$1', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(f, b'mesh'); $2"; }
dies() { if save "$@"; then false; fi; }

save sim.1.abc 'threading.Thread(target=time.sleep, args=[99], daemon=True).start(); os._exit(0)'
save sim.2.abc 'os.execv("/bin/true", ["true"])'
dies render.log 'os.kill(os.getpid(), 9)'
dies sim.1.abc 'os.close(f); os.kill(os.getpid(), 9)'
python3 -c "import os; os.open('sim.1.abc', os.O_RDWR); os.kill(os.getpid(), 9)" || true
save sim.2.abc 'os.fork() or os.kill(os.getpid(), 9); os.wait()'
fails '--trust PATTERN accepts it' realmfs snapshot create . doubted --when-complete --mixed
await finished
realmfs snapshot frames . finished --trust '*.abc' --mixed | grep -Fx 'Left out: render.log: no picture or cache.'

n=0
unfinished() {
  # A later close shows that word of this one has arrived.
  save sim.1.abc pass
  realmfs snapshot create "$B/shot" "other$((++n))" --when-complete --timeout 1m --trust '*.abc' --mixed --range 1
  fails 'left unfinished by a writer that died or failed 2' realmfs snapshot frames . "other$n" --trust '*.abc' --mixed
}
for death in 'os.kill(os.getpid(), 9)' 'os.fsync(f); os.kill(os.getpid(), 15)' 'threading.Thread(target=os.kill, args=[os.getpid(), 10]).start(); time.sleep(99)' \
  'os.fork() or (os.write(f, b"part"), os._exit(0)); os.wait(); os.kill(os.getpid(), 9)'; do
  dies sim.2.abc "$death"
  unfinished
  save sim.2.abc pass
  await "retried$n"
done

# A task hangs, this node or another writes its frame, and only then is it killed.
for mount in "$A" "$B"; do
  dies sim.2.abc "os.fsync(f); os.system('echo again >$mount/shot/sim.2.abc'); os.kill(os.getpid(), 9)"
  await "replaced$((++n))"
done

# What others add does not make up for the dead writer's part.
crash() { sh -c 'echo part; kill -9 $$' || true; }
goes_on() { { crash; echo end; } >sim.2.abc; }
reopened() { crash >sim.2.abc; echo end >>"$B/shot/sim.2.abc"; }
patched() { crash >sim.2.abc; printf P 1<>sim.2.abc; }
resized() { crash >sim.2.abc; truncate -s +0 sim.2.abc; truncate -s -1 sim.2.abc; }
not_the_last() { { sh -c 'echo part; /bin/echo more; kill -9 $$' || true; } >sim.2.abc; }
in_between() { { sh -c '/bin/echo part; kill -9 $$' || true; } >sim.2.abc; }
for way in goes_on reopened patched resized not_the_last in_between; do
  echo "$way"
  "$way"
  unfinished
  echo 'all of it, in place' 1<>sim.2.abc
  await "overwritten$n"
done

# Retries that do not truncate: of a file that was left empty, and with the header last.
sh -c 'kill -9 $$' >sim.2.abc || true
unfinished
echo 'all of it' 1<>sim.2.abc
await filled
crash >sim.2.abc
unfinished
python3 -c 'import os; f = os.open("sim.2.abc", os.O_WRONLY); os.pwrite(f, b"body", 3); os.pwrite(f, b"2", 1); os.pwrite(f, b"123", 0)'
await header-last
