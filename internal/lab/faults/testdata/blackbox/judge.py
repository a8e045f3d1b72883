"""Judges the record of a black-box check. It knows nothing but the record, the faults, and docs/promises.md.

    judge.py DIR
"""
import collections
import glob
import json
import sys

SUCCEEDS = "good", "rename", "slow"  # A task of these manners must, if it has its frame to itself.
FENCE, AFTERMATH = 28, 10  # In seconds.


class Judge:
    def __init__(self, where):
        self.record = sorted((json.loads(line) for path in glob.glob(where + "/record/*") for line in open(path) if line.endswith("\n")), key=lambda e: e["start"])
        self.faults, self.found, self.counts = json.load(open(where + "/faults.json")), [], collections.Counter()
        self.trees, self.shots, self.first_readings = collections.defaultdict(list), collections.defaultdict(list), {}
        for e in self.record:
            if e["kind"] == "step":
                self.trees[e["tree"]].append(e)
            if "shot" in e:
                self.shots[e["shot"]].append(e)

    def breaks(self, promise, why, entry):
        self.found.append((promise, why, {k: v for k, v in entry.items() if k not in ("files", "lookups")}))

    def is_excused(self, e):
        """Only the death or the fence of its own mount excuses a call that fails."""
        own = [f for f in self.faults if f"mount.{e['mount']}" in f["nodes"] and f["start"] < e["end"]]
        return any(e["start"] < f["end"] + AFTERMATH and (f["how"] == "kill" or f["end"] - f["start"] > FENCE) for f in own)

    def errors(self):
        never = float("inf") if any(f["how"] == "restart" for f in self.faults) else 0  # Only an upgrade restarts servers.
        finishing = next((f for f in self.faults if f["how"] == "finish"), dict(start=never, end=never))
        for e in self.record:
            if e["kind"] == "begin" and e["end"] < finishing["start"] and "error" not in e:
                self.breaks("O19", "a take began below level 4", e)
            elif e["kind"] == "begin" and e["start"] < finishing["end"] and "error" in e:
                self.counts["takes refused below level 4"] += 1
            elif "error" in e and self.is_excused(e):
                self.counts["excused errors"] += 1
            elif "error" in e:
                self.breaks("S18", "a call failed with no excuse", e)

    def fits(self, promise, reading, start, end, at_least=0):
        """The tree must be as after some step: none before the last that was confirmed at the start, and none that began after the end."""
        steps, files, state, matches = self.trees[reading["tree"]], reading["files"], {}, []
        least = max([at_least] + [s["confirms"] for s in steps if s["end"] < start and "error" not in s])
        most = sum(s["start"] < end for s in steps)
        for number, step in enumerate([dict(changes={})] + steps):
            for name, value in step["changes"].items():
                state.pop(name, None) if value is None else state.update({name: value})
            if state == files:
                matches.append(number)
                if least <= number <= most:
                    break
        else:
            self.breaks(promise, f"it should be as after step {least} to {most}, and is as after {matches[-3:] or 'none'}", reading)
        if any(size != files.get(name, [None])[0] for name, size in reading.get("lookups", {}).items()):
            self.breaks("N14", "a lookup differs from the listing", reading)

    def never_changes(self, promise, key, value, entry):
        if value is not None and self.first_readings.setdefault(key, value) != value:
            self.breaks(promise, f"two readings of {key} differ", entry)

    def readings(self):
        moments = {(e["tree"], e["name"]): e for e in self.record if e["kind"] == "moment"}
        deleted = {(e["tree"], e["name"]): e for e in self.record if e["kind"] == "deletion"}
        for e in (e for e in self.record if "error" not in e):
            if e["kind"] == "late reading":
                self.counts["readings after a deletion"] += 1
                if e["status"] == 0 or e["answer"] != '"ESTALE"' and not self.is_excused(e):
                    self.breaks("N14", "a task's first lookup in a deleted snapshot should give ESTALE, and fail it", e)
            if e["kind"] != "reading":
                continue
            self.counts["readings by " + e["way"]] += 1
            if e["way"] == "live":
                self.fits("B14", e, e["start"], e["end"])
                for (tree, name), moment in moments.items():
                    deletion, is_there = deleted.get((tree, name)), name in e["snapshots"]
                    if tree == e["tree"] and "error" not in (deletion or moment) and is_there == bool(deletion):
                        self.breaks("B5", "a snapshot is missing, or back after its deletion", moment)
            elif "name" not in e:
                self.fits("N1", e, e["start"], e.get("began", e["end"]))
            else:
                key = e["tree"], e["name"]
                moment = moments[key]
                self.fits("N14" if e["way"] == "named pin" else "B1 B2 B3", e, moment["start"], e["end"] if "error" in moment else moment["end"], moment.get("at_least", 0))
                self.never_changes("B4", key, e["files"], e)
                self.never_changes("B4", key + ("attributes",), e.get("attributes"), e)

    def takes(self, shot, entries):
        tasks = {e["name"]: e for e in entries if e["kind"] == "task"}
        # A retry vouches for what it has found and kept.
        vouched = {name for t in tasks.values() if "files" in t for name in [t["name"], *t["kept"]]}
        begin, accepted, wave, concluded = entries[0], set(), [], set()
        for e in entries:
            if e["kind"] == "task":
                self.task(e, begin)
            if e["kind"] in ("task", "meddling", "rollback"):
                wave.append(e)
            if "error" in e:
                continue
            if e["kind"] == "remains" and e["names"] and not self.is_excused(begin):
                self.breaks("TK9", "a take that did not begin has left something", e)
            elif e["kind"] == "wait":
                concluded.add(e["take"])
            elif e["kind"] == "takes" and concluded - set(e["snapshots"]):
                self.breaks("TK5", "a take's snapshot is gone", e)
            elif e["kind"] == "verdict":
                self.verdict(e, tasks, vouched)
                if not e["snapshot"]:
                    accepted, wave = self.after_wave(e, wave, accepted), []

    def task(self, e, begin):
        self.counts["tasks"] += 1
        if e["status"] == 0 and e["manner"] in ("fail", "die", "refused", "cancelled"):
            self.breaks("TK3", "the task should have failed", e)
        if "files" in e:
            self.fits("TK4", e, begin["start"], begin["end"])
            self.never_changes("TK4", (e["shot"], "input"), (e["files"], e["attributes"]), e)

    def verdict(self, e, tasks, vouched):
        self.counts["verdicts in snapshots" if e["snapshot"] else "live verdicts"] += 1
        if e["safe"] == bool(e["requeue"]) or not e["safe"] and (e["snapshot"] or e.get("must_be_safe")):
            self.breaks("TK5" if e["snapshot"] else "TK7", "the take should be safe", e)
        if e["snapshot"]:
            self.never_changes("B4", (e["shot"], e["snapshot"]), e["frames"], e)
            if f'"{e["take"]}"' not in json.dumps(e["who"]):
                self.breaks("TK8", "who names another take", e)
        for frame, files in e["frames"].items():
            if int(frame) in e["requeue"] or files != e["again"][frame]:  # A dead mount's last commit may come late.
                continue
            for author in files:
                take = e["take"] if frame == "2" else "t1"
                if author[:2] != [take, int(frame)] or author[2] not in vouched or tasks[author[2]]["manner"] == "refused":
                    self.breaks("TK1 TK2", f"frame {frame} counts, and is {author}", e)

    def after_wave(self, verdict, wave, accepted):
        """Returns the frames that are accepted now."""
        for frame in map(int, verdict["frames"]):
            deeds = [e for e in wave if e["kind"] == "rollback" or frame in e.get("frames", [e.get("frame")])]
            alone = deeds[0] if len(deeds) == 1 and deeds[0]["kind"] == "task" else dict(status=None, manner=None)
            if frame in verdict["requeue"] and (alone["status"] == 0 or not deeds and frame in accepted):
                self.breaks("TK3", f"frame {frame} was accepted, nobody has touched it, and it does not count", verdict)
            if alone["status"] and alone["manner"] in SUCCEEDS and not self.is_excused(alone):
                self.breaks("TK6", "a sound task failed with no excuse", alone)
        return set(map(int, verdict["frames"])) - set(verdict["requeue"])

    def judge(self):
        self.errors()
        self.readings()
        for shot, entries in self.shots.items():
            self.takes(shot, entries)
        audited = {e["tree"] for e in self.record if e.get("way") == "live"}
        for tree, steps in self.trees.items():
            self.counts["steps by " + tree.split("-")[0].rstrip("0123456789")] += len(steps)
            if audited and tree not in audited and "error" not in steps[0]:
                self.breaks("B14", "a tree is gone", steps[0])
        for needed in "steps by saver", "steps by library", "readings by live", "readings by named pin", "readings after a deletion", "verdicts in snapshots":
            if not self.counts[needed]:
                self.breaks("coverage", f"the run has no {needed}", {})
        return self


def report(where):
    """Returns whether a promise broke."""
    j = Judge(where).judge()
    print("Faults:", dict(collections.Counter(f["fault"] for f in j.faults)))
    print("Judged:", dict(sorted(j.counts.items())))
    print("Slowest, in s:", {kind: round(max(e["end"] - e["start"] for e in j.record if e["kind"] == kind), 1) for kind in sorted({e["kind"] for e in j.record})})
    shown = collections.Counter()
    for promise, why, entry in j.found:
        shown[promise] += 1
        if shown[promise] <= 4:
            print(f"VIOLATION of {promise} at {entry.get('start', 0):.3f}: {why}\n  {json.dumps(entry)[:1800]}")
    if shown:
        print("Violations:", dict(shown))
    return bool(shown)


if __name__ == "__main__":
    sys.exit(report(sys.argv[1]))
