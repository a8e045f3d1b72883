package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// This file ties the judge's rules and counts to the ids of docs/promises.md.

// The rules that only whoever runs the cluster can see broken. An Alarm names one.
const (
	NoCrash    = "no crash"
	Recovery   = "recovery"
	Space      = "space"
	Repair     = "repair"
	Drain      = "drain"
	EarlyMount = "early mount"
	Upgrade    = "upgrade"
)

// CheckedRounds is what Report.Checked counts of the rounds of one kind.
func CheckedRounds(name string) string { return "rounds of " + name }

// promisesOfRules says which promises a violation counts against, unless the judge knows better.
// A rule that is not here is named after its promise.
func promisesOfRules() map[string]string {
	return map[string]string{
		"P1":            "B1 B10 B12 S1 S2 S3 S6 A4",
		"P2":            "B3 B9 B12 S14 S22 S24 A2 A9",
		"P3":            "B4 B9 B12 S27 S28 S29 A3 A5 O9",
		"P4":            "B5 B12 B13 B14 A5 A6 A7 A12 O21",
		"P5":            "B7 S20 S21 O8 Y3",
		CloseToOpen:     "B12 S7 S8 S11 A1 A5 O9",
		Paths:           "B12 S7 S8 A1 A11",
		Parents:         "S7",
		Names:           "B12 S7 Y7",
		Errors:          "S18 O18 O33 T5",
		Progress:        "Y2",
		OpenDescriptors: "S10",
		WholeWrites:     "B3 S5 S46 S53",
		Locks:           "S9 S15",
		Restores:        "S33 S34 S35 S36 S38 S39",
		Holds:           "S31",
		Schedules:       "V4",
		FrameCheck:      "V1 V2",
		Quotas:          "S41 S42 S43",
		Auditing:        "T11",
		Revocation:      "T13",
		NoCrash:         "Y4",
		Recovery:        "Y5",
		Space:           "Y6 A3",
		Repair:          "O4 O15",
		Drain:           "O12 O16 O20",
		EarlyMount:      "O2",
		Backups:         "O27",
		Upgrade:         "O19 O33",
	}
}

// evidence says which promises a run has tested if it counted something in Report.Checked.
// A scenario's answers test the promise that they name.
func evidence() map[string]string {
	return map[string]string{
		CheckedSnapshots:   "B1 B2 B3 B8 B9 B10 B12 S1 S2 S3 S14 S18 S27 S28 S29 A2 A4 A9 Y4",
		checkedElsewhere:   "B4",
		CheckedDespite:     "B6 Y2",
		checkedPeeks:       "S11 Y7",
		checkedAudits:      "B14",
		CheckedEmptied:     "A3 Y5 Y6",
		CheckedLateWriters: "B7 S21",
		CheckedLookups:     "S7 S8 A1 A11",
		CheckedMappings:    "S6",
		checkedIncrements:  "S9 S15",
		checkedDescriptors: "S10",
		checkedWholeWrites: "S5 S46 S53 A7",
		checkedUnderFault:  "S33 S34 S35 S36",
		checkedRivals:      "S38",
		CheckedClones:      "S39",
		CheckedRefusals:    "S31",
		CheckedScheduled:   "V4",
		CheckedOpenFrames:  "V1 V2",
		checkedTallies:     "S41",
		checkedFull:        "S42 S43",
		checkedDeeds:       "T11",
		checkedShutOut:     "T5 T13",
		checkedRestored:    "O27",

		CheckedRounds("storm"):           "Y1 O3",
		CheckedRounds("blackout"):        "A6 S24",
		CheckedRounds("hard-case"):       "B5 B13 A5 A12",
		CheckedRounds("clients"):         "S20",
		CheckedRounds("fences"):          "S22 O8",
		CheckedRounds("full"):            "S25",
		CheckedRounds("early-mount"):     "O2",
		CheckedRounds("hung-store"):      "O4 O15",
		CheckedRounds("drain"):           "O12",
		CheckedRounds("meta-drain"):      "O16 O20",
		CheckedRounds("rolling"):         "O18",
		CheckedRounds("upgrade"):         "O18 O19",
		CheckedRounds("remount"):         "O33",
		CheckedRounds("upgrade-kills"):   "O19",
		CheckedRounds("forced-recovery"): "O21 O22",
		CheckedSpoiledCache:              "O9",
	}
}

// CheckedCacheFaults counts the faults of site caches from which mounts had been reading.
const CheckedCacheFaults = "faults of site caches in use"

// CheckedSpoiledCache counts the runs in which the mounts' cache on disk was damaged.
const CheckedSpoiledCache = "runs with a damaged cache on disk"

// CheckedEmptied counts the runs that came to their end, with all space freed and fsck clean.
const CheckedEmptied = "clusters that were emptied"

// Verdict is what some runs say of one promise.
type Verdict struct {
	Promise string `json:"promise"`
	Held    int    `json:"held"`   // The runs that tested it, and did not break it.
	Broken  int    `json:"broken"` // One is enough.
}

// Broken returns the ids of the promises that a run has broken, in order.
func (r *Report) Broken() (ids []string) {
	for _, v := range r.Violations {
		ids = append(ids, v.Breaks...)
	}
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids)
}

func (r *Report) tested() map[string]bool {
	ids, of := map[string]bool{}, evidence()
	for what, count := range r.Checked {
		candidates := strings.Fields(of[what])
		if words := strings.Fields(what); len(words) > 2 && what == checkedAnswers(words[2]) {
			candidates = words[2:3]
		}
		for _, id := range candidates {
			ids[id] = ids[id] || count > 0
		}
	}
	return ids
}

// Verdicts has one for each promise that some run has tested or broken, in order.
func Verdicts(reports []*Report) []Verdict {
	all := map[string]Verdict{}
	for _, r := range reports {
		tested := r.tested()
		for _, id := range r.Broken() {
			all[id], tested[id] = Verdict{id, all[id].Held, all[id].Broken + 1}, false
		}
		for id, held := range tested {
			if held {
				all[id] = Verdict{id, all[id].Held + 1, all[id].Broken}
			}
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Verdict) int { return compareIDs(a.Promise, b.Promise) })
}

// compareIDs orders ids as docs/promises.md does.
func compareIDs(a, b string) int {
	const sections = "BSAOTVNCDMY"
	return cmp.Or(cmp.Compare(strings.IndexByte(sections, a[0]), strings.IndexByte(sections, b[0])), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
