package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	// CalmLimit is the longest that a call may take while at most other clients
	// are faulted. It is far above the usual time, and far below fenceAfter.
	CalmLimit = 5 * time.Second
	// MinorityLimit is the longest while one meta and one store are faulted too.
	MinorityLimit = 20 * time.Second
)

// Wait is the longest that counted against a limit.
type Wait struct {
	Length time.Duration `json:"ns"`
	Call   string        `json:"call,omitempty"`
}

func (w *Wait) note(other Wait) {
	if other.Length > w.Length {
		*w = other
	}
}

func (w *Wait) print(to io.Writer, limit time.Duration) {
	if w.Length > 0 {
		fmt.Fprintf(to, "Longest wait under the limit of %v: %v, for %s\n", limit, w.Length.Round(time.Millisecond), w.Call)
	}
}

// holds returns when a mount may keep others from writing its files: while it is
// faulted, but if it is silent, only until it has to be fenced.
func (f *faults) holds(mount string, events []*Event, skew time.Duration) (all spans) {
	for _, e := range events {
		if e.Kind != Fault || !slices.Contains(e.Nodes, mount) {
			continue
		}
		during := span{e.Start.add(-skew), e.End.add(settle + skew)}
		fence := e.Start.add(mustFenceAfter + skew)
		for _, trouble := range f.metas { // A new leader counts the silence from the start.
			if trouble.from <= fence && trouble.to >= e.Start {
				fence = max(fence, trouble.to.add(mustFenceAfter))
			}
		}
		if slices.Contains(f.silences, e) {
			during.to = min(during.to, fence)
		}
		all = append(all, during)
	}
	return all.merged(0)
}

// holdersBefore returns the mounts whose turn at a file a writer's call may have to wait out.
func (j *judge) holdersBefore(e *Event) (mounts []string) {
	w := j.byName[e.Who]
	if w == nil || !w.shares || !slices.Contains([]Kind{Open, OpenLog, Rewrite, Write, Append, Truncate, Fsync, Close}, e.Kind) {
		return nil
	}
	if !w.followed {
		return slices.Collect(maps.Keys(j.faults.holding))
	}
	if e.Kind == OpenLog || e.Kind == Append {
		return nil
	}
	for _, p := range w.processes() {
		mounts = append(mounts, p.mount)
	}
	return mounts
}

// troubles returns when CalmLimit does not bind a mount, and when MinorityLimit does not.
func (f *faults) troubles(mount string) (notCalm, notMinor spans) {
	if _, ok := f.notCalm[mount]; !ok {
		own := f.afflicted[mount].settled()
		f.notCalm[mount] = slices.Concat(own, f.servers).merged(0)
		f.notMinor[mount] = slices.Concat(own, f.outages, f.full).merged(0)
	}
	return f.notCalm[mount], f.notMinor[mount]
}

// judgeDelay checks that nobody waits for a faulted client, nor long for a
// minority of the servers. Holders are the mounts that may have had the call's file for writing.
func (j *judge) judgeDelay(e *Event, holders ...string) {
	f := j.faults
	if j.UnknownFaults || e.End >= never || e.Kind == Increment {
		return
	}
	notCalm, notMinor := f.troubles(e.Mount)
	took := span{e.Start, e.End}.length()
	if e.Kind != Snapshot && took <= min(CalmLimit, j.report.CalmWait.Length) {
		return
	}
	for _, holder := range slices.Concat(holders, j.holdersBefore(e)) {
		notCalm = slices.Concat(notCalm, f.holding[holder]).merged(0)
		notMinor = slices.Concat(notMinor, f.holding[holder]).merged(0)
	}
	others := false
	for node, all := range f.afflicted {
		others = others || node != e.Mount && all.touches(e.Start, e.End)
	}
	if e.Kind == Snapshot && others && !notCalm.touches(e.Start, e.End) {
		j.report.Checked[CheckedDespite]++
		j.report.SlowestSnapshot = max(j.report.SlowestSnapshot, took)
	}
	calm, minor := notCalm.longestGap(e.Start, e.End), notMinor.longestGap(e.Start, e.End)
	j.report.CalmWait.note(Wait{calm, e.String()})
	j.report.MinorityWait.note(Wait{minor, e.String()})
	if calm > CalmLimit {
		promise := Progress
		if others {
			promise = "P5"
		}
		ids := "Y2"
		if e.Kind == Snapshot && others {
			ids = "B6 Y2"
		} else if e.Kind == Snapshot {
			ids = "B8 Y2"
		}
		j.breached(breach{promise, ids, e.Kind}, e.Start, "%v waited %v while neither a server nor its mount was faulted", e, calm)
	} else if minor > MinorityLimit {
		j.breached(breach{Progress, "Y1 O3", e.Kind}, e.Start, "%v waited %v while at most one meta and one store were faulted", e, minor)
	}
}
