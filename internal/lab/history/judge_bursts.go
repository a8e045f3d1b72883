package history

import "slices"

// In a burst area, one mount changes a name of its own as fast as it can, which lets it keep its
// read lease on the directory. Another mount interrupts it with changes of a second name. Whoever
// has changed a name then looks at it through the first mount, before it changes that name again.
//
// A Rename there makes a file of Length bytes and moves it to Path, and an Unlink removes Path.
// A Stat gives the size in Length, and a Readdir is judged only for whether it lists Path.

// CheckedBursts is what Report.Checked counts of burst areas.
const CheckedBursts = "readings during a burst of changes"

// judgeBursts relies on a name's being left alone after a change that fails.
func (j *judge) judgeBursts(events []*Event) {
	latest := map[string]*Event{}
	for _, e := range events {
		change := latest[e.Path]
		if e.Kind != Stat && e.Kind != Readdir || change == nil || e.Err != "" && e.Err != "ENOENT" {
			if e.Who != "" {
				latest[e.Path] = e
			}
			j.judgeOutcome(e)
			continue
		}
		j.report.Checked[CheckedBursts]++
		j.judgeDelay(e)
		found := e.Err == "" && (e.Kind == Stat || slices.Contains(e.Names, e.Path))
		if found != (change.Kind == Rename) || found && e.Kind == Stat && e.Length != change.Length {
			j.violated(CloseToOpen, e.Start, "%v does not show %v: found %t, with %d bytes for %d", e, change, found, e.Length, change.Length)
		}
	}
}
