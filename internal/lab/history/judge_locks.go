package history

import "cmp"

// Increment opens the counter Path, locks it, reads Offset from it, writes the next
// number, unlocks it and closes it. One that fails may have written its number or not.
const Increment Kind = "increment"

// Locks is the promise that a lock keeps others out, and shows what its last holder wrote.
const Locks = "locks"

const checkedIncrements = "increments of a counter under a lock"

// judgeIncrements checks that no two increments that succeeded read the same number,
// and that none read less than one that had ended before it began.
func (j *judge) judgeIncrements() {
	type reading struct {
		counter string
		number  int
	}
	readBy, all := map[reading]*Event{}, map[string][]*Event{}
	for _, e := range j.events {
		if e.Kind != Increment || !e.succeeded() {
			continue
		}
		if j.report.Checked[checkedIncrements]++; e.Promise != "" {
			j.report.Checked[checkedAnswers(e.Promise)]++
		}
		if other := readBy[reading{e.Path, e.Offset}]; other != nil {
			j.violated(cmp.Or(e.Promise, Locks), e.Start, "%v and %v both read %d", e, other, e.Offset)
		}
		readBy[reading{e.Path, e.Offset}] = e
		for _, earlier := range all[e.Path] {
			if earlier.Offset > e.Offset && j.before(earlier.End, e.Start) {
				j.violated(cmp.Or(e.Promise, Locks), e.Start, "%v read %d, after %v had read %d", e, e.Offset, earlier, earlier.Offset)
				break
			}
		}
		all[e.Path] = append(all[e.Path], e)
	}
}
