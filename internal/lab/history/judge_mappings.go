package history

import "slices"

// A mapping area has one file, which several descriptors of one mount map and write. Its
// bytes are dealt out to lanes, so that all lanes share each page. A lane has one thread,
// which uses one descriptor, and either its mapping or pwrite. In each pass the thread sets
// all bytes of its lane to the number of the pass, from 1 on.

// The kinds that only mapping areas have.
const (
	// Store is pass Length over lane Offset, through the mapping of Handle.
	Store Kind = "store"
	// Patch is the same, with a pwrite on Handle for each byte.
	Patch Kind = "patch"
	// Confirm is an msync, an fsync or a close of Handle. Name says which.
	Confirm Kind = "confirm"
	// Lanes reads the file, in snapshot Name or else live. Least and Most have the smallest
	// and the largest byte of each lane, and then of the bytes that belong to none.
	Lanes Kind = "lanes"
)

// BusError is the error of a store that the kernel answered with SIGBUS.
const BusError = "SIGBUS"

// CheckedMappings is what Report.Checked counts of mapping areas.
const CheckedMappings = "readings of mapped files"

// judgeMappings checks that every reading has each lane's last confirmed pass, and no pass
// that began later. Until it is confirmed, a store has no place in P2's order.
func (j *judge) judgeMappings(events []*Event) {
	for _, e := range events {
		if e.Handle != 0 {
			j.judgeHeldFailure(e, events[0].Start)
		} else {
			j.judgeFailure(e)
		}
		// A page fault on a paused mount stalls the whole process, and so its calls on other mounts too.
		j.judgeDelay(e, events[0].Mount)
		if e.Kind == Lanes && e.succeeded() {
			j.report.Checked[CheckedMappings]++
			j.judgeLanes(events, e)
		}
	}
}

func (j *judge) judgeLanes(events []*Event, reading *Event) {
	promise, moment := CloseToOpen, reading
	if i := slices.IndexFunc(events, func(e *Event) bool { return e.Kind == Snapshot && e.Name == reading.Name }); i >= 0 {
		promise, moment = "P1", events[i]
	}
	for lane := range reading.Least {
		confirmed, by, issued := j.passes(events, lane, moment)
		if reading.Least[lane] < confirmed.Length {
			j.violated(promise, moment.Start, "%v has a byte of pass %d in lane %d, and so lacks pass %d: %v, confirmed by %v",
				reading, reading.Least[lane], lane, confirmed.Length, confirmed, by)
			return
		}
		if reading.Most[lane] > issued {
			j.violated(promise, moment.Start, "%v has the byte %d in lane %d, which had only begun pass %d", reading, reading.Most[lane], lane, issued)
			return
		}
	}
}

// passes returns the last pass over a lane that was confirmed before a call began, with what
// confirmed it, and the number of the last that had begun when the call ended.
func (j *judge) passes(events []*Event, lane int, call *Event) (confirmed, by *Event, issued int) {
	confirmed = new(Event)
	for i, pass := range events {
		if pass.Kind != Store && pass.Kind != Patch || pass.Offset != lane {
			continue
		}
		if !j.before(call.End, pass.Start) {
			issued = pass.Length
		}
		// Only the next counts: a failure that it reports is not reported again.
		next := slices.IndexFunc(events[i:], func(e *Event) bool { return e.Kind == Confirm && e.Handle == pass.Handle })
		if next < 0 {
			continue
		}
		if e := events[i+next]; pass.succeeded() && e.succeeded() && j.before(e.End, call.Start) {
			confirmed, by = pass, e
		}
	}
	return confirmed, by, issued
}
