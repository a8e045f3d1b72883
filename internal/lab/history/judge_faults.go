package history

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// The faults whose names mean something to the judge. Any other fault counts as
// making its nodes unreachable, more or less.
const (
	KillMount     = "kill mount"
	KillAll       = "kill everything"
	PowerCutAll   = "power cut of everything"
	LongPause     = "pause mount over 30 s"
	LongCut       = "cut off mount over 30 s"
	LongMetaCut   = "cut mount from the metas over 30 s"
	OperatorFence = "fence of a mount by an operator"
	FullPrefix    = "full disk"
	// After these a server is still away while it settles, since it has to catch up.
	EmptyPrefix = "empty disk"
	OldPrefix   = "old disk"
	// ForcedRecovery makes the cluster refuse the ids of earlier rollbacks.
	ForcedRecovery = "forced recovery of a crew"
	// RollingPrefix starts the name of a fault without Nodes, which so excuses
	// no call. Detail has the server.
	RollingPrefix = "rolling restart of a "

	metaPrefix   = "meta."
	storePrefix  = "store."
	errnoNoSpace = "ENOSPC"
	excusedDying = "EIO while its mount was dying"
)

const (
	// fenceAfter is P5's limit.
	fenceAfter = 30 * time.Second
	// mayFenceAfter leaves a client time to be heard again when a fault ends,
	// and by mustFenceAfter the servers have had time to notice the silence.
	mayFenceAfter  = fenceAfter - 2*time.Second
	mustFenceAfter = fenceAfter + 6*time.Second
	// settle is how long a node may need to get over a fault that has ended.
	settle = 10 * time.Second
)

// faults tells when what may go wrong. All spans are merged.
type faults struct {
	metas, servers spans            // Some meta, or some server, is faulted or settling.
	outages        spans            // Two metas or two stores are away at once, or settling from that.
	full           spans            // Two stores are full at once, or settling from that.
	rolled         map[string]spans // By server: it is restarting in its turn.
	silences       []*Event         // The faults after which a mount has to be fenced.
	// By node:
	afflicted map[string]spans // It is faulted.
	killed    map[string]spans
	holding   map[string]spans // It may keep others from writing its files.
	dying     map[string]spans // It has been sent SIGKILL, and some of its threads are left.
	fenced    map[string]spans // It may be fenced, and have yet to recover.
	// By mount, on first use:
	notCalm, notMinor map[string]spans
}

func newFaults(events []*Event, skew time.Duration) *faults {
	f := &faults{
		afflicted: map[string]spans{}, killed: map[string]spans{}, fenced: map[string]spans{}, holding: map[string]spans{},
		dying: map[string]spans{}, rolled: map[string]spans{}, notCalm: map[string]spans{}, notMinor: map[string]spans{},
	}
	away, full := map[string]spans{}, map[string]spans{}
	for _, e := range events {
		during := span{e.Start.add(-skew), e.End.add(skew)}
		if e.Kind == Death {
			f.dying[e.Mount] = append(f.dying[e.Mount], during)
		}
		if e.Kind != Fault {
			continue
		}
		for _, node := range e.Nodes {
			f.afflicted[node] = append(f.afflicted[node], during)
			away[node] = append(away[node], during)
			switch {
			case e.Name == KillMount || e.Name == KillAll || e.Name == PowerCutAll:
				f.killed[node] = append(f.killed[node], during)
			case strings.HasPrefix(e.Name, FullPrefix):
				full[node] = append(full[node], during)
			case strings.HasPrefix(e.Name, EmptyPrefix) || strings.HasPrefix(e.Name, OldPrefix):
				away[node] = append(away[node], spans{during}.settled()...)
			}
		}
		if strings.HasPrefix(e.Name, RollingPrefix) {
			f.rolled[e.Detail] = append(f.rolled[e.Detail], during)
		} else if e.Name == LongPause || e.Name == LongCut || e.Name == LongMetaCut {
			f.silences = append(f.silences, e)
		}
	}
	f.full = twoAtOnce(full, storePrefix).settled()
	for _, role := range []string{metaPrefix, storePrefix} {
		f.outages = slices.Concat(f.outages, twoAtOnce(f.afflicted, role).settled(), twoAtOnce(away, role)).merged(0)
	}
	for node, all := range f.afflicted {
		f.killed[node] = f.killed[node].settled()
		if isServer(node) {
			f.servers = append(f.servers, all.settled()...).merged(0)
		}
		if strings.HasPrefix(node, metaPrefix) {
			f.metas = append(f.metas, all.settled()...).merged(0)
		}
	}
	for node := range f.afflicted {
		if !isServer(node) {
			f.fenced[node], f.holding[node] = f.fences(node, events), f.holds(node, events, skew)
		}
	}
	return f
}

func isServer(node string) bool {
	return strings.HasPrefix(node, metaPrefix) || strings.HasPrefix(node, storePrefix)
}

// twoAtOnce returns where the spans of two servers of a role overlap.
func twoAtOnce(byNode map[string]spans, role string) (both spans) {
	for one, its := range byNode {
		for other, theirs := range byNode {
			if one < other && strings.HasPrefix(one, role) && strings.HasPrefix(other, role) {
				both = append(both, its.intersect(theirs)...)
			}
		}
	}
	return both
}

func (s spans) settled() spans {
	out := slices.Clone(s)
	for i := range out {
		out[i].to = out[i].to.add(settle)
	}
	return out.merged(0)
}

// fences returns when a mount may refuse calls because it was fenced: from 30 seconds
// into a fault, or from an operator's command, until that has settled.
func (f *faults) fences(mount string, events []*Event) spans {
	var out spans
	for _, fault := range f.afflicted[mount].merged(fenceAfter - mayFenceAfter) {
		if fault.length() >= mayFenceAfter {
			out = append(out, span{fault.from.add(mayFenceAfter), fault.to})
		}
	}
	for _, e := range events {
		if e.Kind == Fault && e.Name == OperatorFence && slices.Contains(e.Nodes, mount) {
			out = append(out, span{e.Start, e.End})
		}
	}
	// Only further faults, each before the last has settled, can keep the news from the mount.
	for _, chain := range slices.Concat(f.afflicted[mount], f.faultsOfServers()).merged(settle) {
		for i, fence := range out {
			if chain.from <= fence.to.add(settle) && chain.to > fence.to {
				out[i].to = max(fence.to, min(chain.to, lastError(mount, fence.to.add(settle), events)))
			}
		}
	}
	return out.settled()
}

func (f *faults) faultsOfServers() (all spans) {
	for node, its := range f.afflicted {
		if isServer(node) {
			all = append(all, its...)
		}
	}
	return all
}

// lastError returns when the last of a mount's calls failed that had begun by some time.
func lastError(mount string, begun Time, events []*Event) (end Time) {
	for _, e := range events {
		if e.Mount == mount && e.Start <= begun && e.End < never && e.Err != "" && !e.refused() {
			end = max(end, e.End)
		}
	}
	return end
}

// judgeError checks that something explains why a call failed.
func (j *judge) judgeError(e *Event) {
	s, f := j.snapshots[e.Name], j.faults
	missing := e.Err == "ENOENT" || e.Err == "ESTALE"
	if missing && s != nil && (e.Kind == Review && !j.mustExist(s, e) || e.Kind == Delete && (s.final >= e.Start || s.doomed < e.Start)) {
		return
	}
	during := func(s spans) bool { return j.UnknownFaults || s.touches(e.Start, e.End) }
	killed, fenced, full := during(f.killed[e.Mount]), during(f.fenced[e.Mount]), during(f.full)
	excused, promise := false, Errors
	switch e.Err {
	case "ENOTCONN", "ECONNABORTED":
		// A descriptor of a process that was killed stays dead, however late it is used.
		excused = killed || e.Err == "ENOTCONN" && e.Epoch != 0 && f.dying[e.Mount].touches(e.Epoch, e.Start)
	case "EIO":
		if !fenced && during(f.dying[e.Mount]) {
			// Linux answers so if it cannot copy a request to a dying thread, or a reply from it.
			j.report.Excused[excusedDying]++
			return
		}
		excused = fenced
		if e.Kind == Review {
			promise = "P4"
		} else if f.afflicted[e.Mount].settled().touches(e.Start, e.End) {
			promise = "P5"
		}
	case "ESTALE":
		// A fenced client no longer keeps alive the files that have lost their names.
		since, orphan := j.byName[e.Who].orphan(e)
		excused = fenced && (e.Kind == Peek || e.Kind == Glance) || orphan && (j.UnknownFaults || f.fenced[e.Mount].touches(since, e.End))
	case errnoNoSpace:
		excused = full && !slices.Contains([]Kind{Unlink, Rmdir, Delete, Retire, Close, Fsync, Review, Peek, Watch, Measure, Glance, Stat, Lanes, List, Readdir, Tally, Shrink}, e.Kind)
	case BusError:
		excused = killed || fenced
	case ShortWrite, TaskFailed:
		excused = killed || fenced || full
	}
	if missing && e.Kind == Review {
		promise = "P3"
	}
	if excused {
		j.report.Excused[e.Err]++
		return
	}
	ids := ""
	if promise == Errors {
		ids = map[string]string{"ECANCELED": "S36", errnoNoSpace: "S25", "ESTALE": "S17 S38"}[e.Err]
	}
	if e.Promise != "" { // The scenario's own promise demanded another answer.
		ids = cmp.Or(ids, promisesOfRules()[promise]) + " " + e.Promise
	}
	j.breached(breach{rule: promise, ids: ids}, e.End, "%v failed with %s, which no fault explains. %s", e, e.Err, e.Detail)
}

// judgeFences checks that a write which a mount had accepted before a long
// silence, and which a snapshot after the fence lacked, never turns up.
func (j *judge) judgeFences(w *writer) {
	for _, silence := range j.faults.silences {
		if j.UnknownFaults || w.roams && !w.followed {
			continue
		}
		limit := sighting{most: w.last()}
		for _, seen := range w.sightings {
			start := seen.of.request.Start
			if start > silence.Start.add(mustFenceAfter+j.Skew) && seen.of.final.add(j.Skew) < silence.End &&
				!j.faults.metas.touches(silence.Start, start) && seen.most < limit.most {
				limit = seen
			}
		}
		if limit.of == nil {
			continue
		}
		dropped := w.steps[limit.most+1]
		if !slices.Contains(silence.Nodes, dropped.Mount) || !dropped.succeeded() || dropped.End.add(j.Skew) >= silence.Start {
			continue
		}
		j.report.Checked[checkedLostWriters]++
		if i := slices.IndexFunc(w.sightings, func(s sighting) bool { return s.least > limit.most }); i >= 0 {
			later := w.sightings[i].of.request
			j.violated("P5", later.Start, "%v holds %v. Its mount was silent from %v to %v, and %v lacked it",
				later, dropped, silence.Start, silence.End, limit.of.request)
		}
	}
}
