package history

import "fmt"

// The calls of a writer that go through a descriptor, as those of tar and cp do.
const (
	Punch Kind = "punch" // Make a hole of Length cells at cell Offset of Handle.
	// OpenUnnamed makes a file without a name in the directory Path, as Handle.
	OpenUnnamed Kind = "open-unnamed"
	LinkOpen    Kind = "link-open" // Give Handle the name To.
	Fchmod      Kind = "fchmod"
	Fchown      Kind = "fchown"   // Give Handle to the user MarkBase+N.
	Futimens    Kind = "futimens" // Set both times of Handle to the second MarkBase+N.
)

// Attributes is a stat of the live file Path. Entries has what it found, under that path.
const Attributes Kind = "attributes"

// CheckedAttributes is what Report.Checked counts of those.
const CheckedAttributes = "attributes of live files"

// MarkBase plus the number of a call is the owner or the time that this call sets.
// No real user has such a number, and as a time it lies in the year 2001.
const MarkBase = 1_000_000_000

// Marks has the numbers of the calls that set a file's owner and times, or 0 where none did.
type Marks struct {
	Owner    int `json:"o,omitempty"`
	Accessed int `json:"a,omitempty"`
	Modified int `json:"m,omitempty"`
}

// MarkOf returns the call that set an owner or a time in seconds, or 0.
func MarkOf(value int64) int {
	if value <= MarkBase || value > MarkBase+MaxCalls {
		return 0
	}
	return int(value - MarkBase)
}

func (m Marks) String() string {
	return fmt.Sprintf("owner of #%d, atime of #%d, mtime of #%d", m.Owner, m.Accessed, m.Modified)
}

// applyToDescriptor carries out one of the calls above, and reports whether it makes sense.
func (m *model) applyToDescriptor(step int, e *Event) bool {
	if e.Kind == OpenUnnamed {
		m.handles[e.Handle] = new(node)
		m.handles[e.Handle].states.set(step, state{Entry: Entry{Mode: regularFile | FileMode}})
		return true
	}
	file := m.handles[e.Handle]
	if file == nil {
		return false
	}
	switch e.Kind {
	case Punch:
		old := file.states.at(step).runs
		file.setRuns(step, old.written(0, e.Offset, e.Offset+e.Length).resized(old.size()))
	case LinkOpen:
		to := m.place(e.To, step)
		if to == nil {
			return false
		}
		file.addLinks(step, 1)
		to.set(step, file)
	case Fchmod:
		file.change(step, func(s *state) { s.Mode = regularFile | e.Mode })
	case Fchown:
		file.change(step, func(s *state) { s.Marks.Owner = e.N })
	case Futimens:
		file.change(step, func(s *state) { s.Marks.Accessed, s.Marks.Modified = e.N, e.N })
	default:
		return false
	}
	return true
}

// joinsWrite reports whether the writer's last call, which set times or an owner, is confirmed
// only with a write. That needs an unconfirmed write of the same file. For an owner it also
// needs a file that is root's alone. Any other such call is confirmed when it returns.
func (w *writer) joinsWrite(call *Event, lastWrite int) bool {
	before := w.model.handles[call.Handle].states.at(w.last() - 1)
	private := before.Marks.Owner == 0 && before.Mode&0o077 == 0
	return w.confirmed[lastWrite] == never && (call.Kind == Futimens || private)
}

// judgeAttributes checks that a stat by path shows a mode, an owner and times that the file had
// together, at some moment between the last confirmation and the end of the call.
func (j *judge) judgeAttributes(e *Event) {
	w := j.byName[Owner(e.Path)]
	if w == nil || w.retired <= e.End.add(j.Skew) {
		return
	}
	j.report.Checked[CheckedAttributes]++
	lo, hi := w.window(e.Start.add(-j.Skew), e.End.add(j.Skew))
	found := e.Entries[e.Path]
	var allowed []string
	for _, file := range w.model.reachable(e.Path, lo, hi) {
		if file == nil {
			if e.Err != "" {
				return
			}
			allowed = append(allowed, "ENOENT")
			continue
		}
		for _, s := range file.states.during(lo, hi) {
			if e.Err == "" && s.Mode == found.Mode && s.Marks == found.Marks {
				return
			}
			allowed = append(allowed, fmt.Sprintf("mode %o, %v", s.Mode, s.Marks))
		}
	}
	j.violated(CloseToOpen, e.Start, "%v found mode %o, %v %s. From %v on, only these were there:\n%s",
		e, found.Mode, found.Marks, e.Err, w.steps[lo], excerpt(allowed))
}
