# A store through a mapping is not credited to another process that has the file mapped.
realmfs take begin "$shot" t1 --frames 1 --output 'render/cache.#'
cat >"$T/mapper.py" <<'END'
import mmap, os, sys, time
role, path, signs = sys.argv[1:]
def tell(name): open(f"{signs}/{name}", "w").close()
def wait(name):
    while not os.path.exists(f"{signs}/{name}"): time.sleep(0.02)
if role == "task":
    with open(path, "w") as f: f.write("T" * 8192)
    os.chmod(path, 0o666)
    tell("made"); wait("mapped")
    with open(path, "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
        m[0]; tell("both"); wait("stored")
else:
    wait("made")
    with open(path, "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
        tell("mapped"); wait("both")
        m[:8] = b"outsider"; m.flush()
    tell("stored")
END
mkdir -m 777 "$T/signs"
PATH=/usr/bin:$PATH as 1501 timeout 170 python3 "$T/mapper.py" outsider "$there/render/cache.1" "$T/signs" &
exits 125 'outside any take' realmfs pin --take "$there@t1" --frames 1 -- python3 "$T/mapper.py" task "$there/render/cache.1" "$T/signs"
wait $!
is outsider head -c 8 "$shot/render/cache.1"
[[ $(realmfs who "$shot/render/cache.1" --json | jq .uid) != 0 ]]
