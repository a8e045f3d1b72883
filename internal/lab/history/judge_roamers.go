package history

import "slices"

// A writer that roams from mount to mount confirms everything before it moves on. So with
// Options.Roamers, each of its calls is held to the rules of the mount that it went through.

func processOf(e *Event) process { return process{e.Mount, e.Epoch} }

// processes returns those whose order the writer's calls say something of.
func (w *writer) processes() (all []process) {
	if !w.roams {
		return []process{processOf(w.steps[0])}
	}
	for _, step := range w.steps {
		if w.followed && !slices.Contains(all, processOf(step)) {
			all = append(all, processOf(step))
		}
	}
	return all
}

// momentsOn is moments for one of the writer's processes.
func (w *writer) momentsOn(p process, prefixes []int) spans {
	if !w.roams {
		return w.moments(prefixes)
	}
	// A call that may have changed nothing need not have reached the log.
	changes := []Kind{Write, Link, Unlink, Mkdir, Rmdir}
	var all spans
	for _, k := range prefixes {
		moment := span{0, never}
		for i := k; i > 0 && moment.from == 0; i-- {
			if processOf(w.steps[i]) == p && slices.Contains(changes, w.steps[i].Kind) {
				moment.from = w.steps[i].Start
			}
		}
		if i := slices.IndexFunc(w.steps[k+1:], func(e *Event) bool { return processOf(e) == p }); i >= 0 {
			moment.to = w.steps[k+1+i].End
		}
		all = append(all, moment)
	}
	if w.failed < never {
		all = append(all, span{w.failed, never})
	}
	return all.merged(0)
}

// acceptedBy returns the last prefix from lo to hi whose last call the mount that asks for a snapshot had accepted.
func (w *writer) acceptedBy(request *Event, lo, hi int) int {
	for k := hi; k > lo; k-- {
		if processOf(w.steps[k]) == processOf(request) && w.steps[k].End < request.Start {
			return k
		}
	}
	return lo
}
