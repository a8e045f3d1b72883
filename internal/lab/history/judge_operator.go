package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// What an operator relies on. None of these belongs to a writer, a stage or a reel.
const (
	// Deeds is the cluster's audit, once all loads have stopped. Names has
	// "ACTION PATH SNAPSHOT" for each thing that a person did.
	Deeds Kind = "deeds"

	// Revoke revokes credential Name.
	Revoke Kind = "revoke"
	// Knock calls the server Nodes[0] with credential Name. Data is Admitted,
	// Refused, or empty if there was no answer.
	Knock Kind = "knock"

	// Tally walks the directory Path, which nobody is changing, and then asks for
	// its quota. Used is what it found, Counted what it was told, and Limit too.
	Tally Kind = "tally"
	// Grow adds Counted to the directory Path, which holds Used, going by a Tally at Since.
	// It has no other writer. Its error is EDQUOT if the open or the write was refused.
	Grow Kind = "grow"
	// Shrink removes a file there.
	Shrink Kind = "shrink"
)

// The answers to a Knock.
const (
	Admitted = "admitted"
	Refused  = "refused"
)

// The promises that an operator's record checks.
const (
	Auditing   = "audit"
	Revocation = "revocation"
	Quotas     = "quotas"
)

const (
	checkedDeeds   = "deeds in the audit"
	checkedShutOut = "calls with a revoked credential that had to be refused"
	checkedTallies = "quotas whose count matched a walk"
	checkedFull    = "changes that a quota had to refuse"
	checkedRoom    = "changes that a quota had to allow"
)

// deedsKept is how many the audit may be down to, of creations and of the rest.
const deedsKept = 20_000

// Amount is what a quota counts.
type Amount struct {
	Bytes uint64 `json:"bytes"`
	Files uint64 `json:"files"`
}

func (a Amount) String() string { return fmt.Sprintf("%d bytes in %d files", a.Bytes, a.Files) }

// deed is something that the audit tells of. A snapshot's name is used once in
// each stage or reel, and once in all the rest.
type deed struct{ action, scope, snapshot string }

func actionOf(e *Event) string {
	return map[Kind]string{
		Snapshot: "create", Delete: "delete", Hold: "hold", Release: "release",
		Rollback: "rollback", Clone: "clone", Schedule: "add-schedule",
	}[e.Kind]
}

// judgeDeeds checks that the audit has each deed that succeeded, and none more
// often than it was tried.
func (j *judge) judgeDeeds(audit *Event) {
	listed, least, most := map[deed]int{}, map[deed]int{}, map[deed]int{}
	shelves, byCommand := map[bool]int{}, map[deed]bool{}
	for _, line := range audit.Names {
		action, rest, _ := strings.Cut(line, " ")
		path, snapshot, _ := strings.Cut(rest, " ")
		_, staged, _ := strings.Cut(path, "/"+StagesDir+"/")
		if shelves[action == "create"]++; action != "remove-schedule" {
			listed[deed{action, Owner(staged), snapshot}]++
		}
		if InCommandsDir(path) {
			byCommand[deed{action, Owner(staged), snapshot}] = true
		}
	}
	for _, e := range j.events {
		d := deed{actionOf(e), cmp.Or(e.Stage, e.Reel, Owner(e.Area)), e.Name}
		if d.action == "" || e.refused() {
			continue
		}
		// To release what is not held does nothing, and nobody holds a snapshot twice.
		idle := e.Kind == Release && (least[d] > 0 || !j.before(j.reels[e.Reel].about[e.Name].done(Hold), e.Start))
		if most[d]++; e.succeeded() && !idle && j.before(e.End, audit.Start) && shelves[e.Kind == Snapshot] < deedsKept {
			least[d]++
		}
		if e.ID != "" {
			least[d], most[d] = min(least[d], 1), 1
		}
	}
	all := slices.Concat(slices.Collect(maps.Keys(listed)), slices.Collect(maps.Keys(least)))
	slices.SortFunc(all, func(a, b deed) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	for _, d := range slices.Compact(all) {
		if d.action == "delete" {
			most[d] = 1 // A Retire deletes snapshots without naming them.
		}
		if listed[d] < least[d] || listed[d] > most[d] && !byCommand[d] {
			j.violated(Auditing, audit.Start, "the audit has %v %d times, not from %d to %d", d, listed[d], least[d], most[d])
		}
	}
	j.report.Checked[checkedDeeds] += len(audit.Names)
}

// judgeKnocks checks that a credential works until it is revoked, and that each
// server refuses it soon afterwards and for good. One that has just been faulted
// may have forgotten, and has as long again to hear.
func (j *judge) judgeKnocks() {
	revocations := map[string]calls{}
	refused := map[[2]string]Time{} // By credential and server: when a knock began that was refused.
	for _, e := range j.events {
		if e.Kind == Revoke {
			revocations[e.Name] = append(revocations[e.Name], e)
		}
	}
	for _, e := range j.events {
		if e.Kind != Knock || e.Data == "" {
			continue
		}
		c, server := revocations[e.Name], e.Nodes[0]
		faulted, key := slices.Concat(j.faults.afflicted[server], j.faults.rolled[server]), [2]string{e.Name, server}
		since := c.done(Revoke)
		for _, fault := range faulted {
			if fault.from <= e.End {
				since = max(since, fault.to)
			}
		}
		knew := refused[key] != 0 && !faulted.touches(refused[key], e.End)
		must := !j.UnknownFaults && (knew || j.overdue("", since, e.Start, 0))
		switch {
		case e.Data == Refused && j.before(e.End, c.begun(Revoke)):
			j.violated(Revocation, e.Start, "%s refused %s, which nobody had revoked", server, e.Name)
		case e.Data == Admitted && must:
			j.violated(Revocation, e.Start, "%s admitted %s, which was revoked at %v (it had refused it before: %v)", server, e.Name, c.done(Revoke), knew)
		case e.Data == Refused:
			if refused[key] = e.Start; must {
				j.report.Checked[checkedShutOut]++
			}
		}
	}
}

// judgeTallies checks that no quota is forgotten, and that its count comes right.
func (j *judge) judgeTallies() {
	wrong := map[string]Time{} // Since when each directory's count has been.
	for _, e := range j.events {
		switch {
		case e.Kind != Tally || !e.succeeded():
		case e.Limit != QuotaOf(e.Path):
			j.violated(Quotas, e.Start, "%v finds a limit of %v, not %v", e, e.Limit, QuotaOf(e.Path))
		case e.Counted == e.Used:
			j.report.Checked[checkedTallies]++
			delete(wrong, e.Path)
		case wrong[e.Path] == 0:
			wrong[e.Path] = e.End
		case j.overdue(e.Mount, wrong[e.Path], e.Start, 0) || j.UnknownFaults && e.Detail == LastTally:
			j.violated(Quotas, e.Start, "%v finds %v, and is told of %v. They have differed since %v", e, e.Used, e.Counted, wrong[e.Path])
		}
	}
}

// LastTally is the Detail of a tally that has waited long after the last fault.
const LastTally = "last"

// RationSuffix ends the name of a load's directory with a tight quota.
const RationSuffix = ".ration"

// QuotaOf returns the limits that a load gives a directory.
func QuotaOf(dir string) Amount {
	if strings.Contains(dir, RationSuffix) {
		return Amount{Bytes: 8 << 12, Files: 18}
	}
	return Amount{Bytes: 1 << 50, Files: 1 << 30}
}

// judgeGrowth checks that a lone writer is stopped exactly at the limit. Counts may
// be off around a fault of a meta, or of that writer's mount.
func (j *judge) judgeGrowth(e *Event) {
	limit, f := QuotaOf(e.Path), j.faults
	// A limit that has been passed already stops only what would add to it.
	fits := (e.Counted.Bytes == 0 || e.Used.Bytes+e.Counted.Bytes <= limit.Bytes) && e.Used.Files+e.Counted.Files <= limit.Files
	unsure := slices.Concat(f.metas, f.afflicted[e.Mount].settled())
	for server, restarts := range f.rolled {
		if strings.HasPrefix(server, metaPrefix) {
			unsure = append(unsure, restarts.settled()...)
		}
	}
	if j.UnknownFaults || unsure.touches(e.Since, e.End) {
		return
	}
	if j.report.Checked[map[bool]string{true: checkedRoom, false: checkedFull}[fits]]++; fits != (e.Err == "") {
		j.violated(Quotas, e.Start, "%v added %v to %v, with a limit of %v, and got %s", e, e.Counted, e.Used, limit, cmp.Or(e.Err, "no error"))
	}
}
