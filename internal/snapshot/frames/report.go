package frames

import (
	"cmp"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/realm"
)

// Sequence is the files whose paths differ only in their frame number, which they all pad alike.
type Sequence struct {
	Path string `json:"path"` // Such as render/beauty.####.exr.
	// Range, Wanted, First and Last are the frames that it was held to. If those are not known, they
	// are all from the lowest to the highest number in any sequence of its directory.
	Range      string `json:"range"`
	Wanted     Ranges `json:"wanted"`
	First      int64  `json:"first"`
	Last       int64  `json:"last"`
	RangeKnown bool   `json:"range_known"`
	Frames     int    `json:"frames"`  // How many files are in the range.
	Outside    int    `json:"outside"` // How many are not. Nothing else is said about those.
	// Checked is false if only names and sizes were looked at, as for an unknown format.
	Checked  bool   `json:"contents_checked"`
	Pictures bool   `json:"pictures"` // They are pictures in a format that can be checked.
	Missing  Ranges `json:"missing"`
	Empty    Ranges `json:"empty"`
	Open     Ranges `json:"open"` // For writing.
	// Abandoned are those of Open whose writer has died, or was cut off or refused a change.
	Abandoned Ranges `json:"abandoned"`
	Damaged   Ranges `json:"damaged"`
	// Links are symbolic links and the like. A snapshot does not keep what they lead to.
	Links     Ranges `json:"links"`
	Unwritten Ranges `json:"unwritten"` // They have holes.
	Odd       Ranges `json:"odd"`       // Their width, height or channels differ from those of most frames.
	Old       Ranges `json:"old"`       // They are not newer than Options.Since.
	// Rewritten are the frames that have been written again, or of which the record cannot tell. See writtenAgain.
	Rewritten Ranges `json:"rewritten"`

	Inodes map[int64]uint64 `json:"-"` // Of the files in the range, by frame number.

	rendered bool // Its names are those of pictures or caches.
}

// The words for the faults that frames and stills share.
const (
	isEmpty     = "empty"
	isDamaged   = "cut short or damaged"
	isUnwritten = "partly never written"
	isSpecial   = "not a regular file"
	isOpen      = "still being written"
	isAbandoned = "left unfinished by a writer that died or failed"
)

// IsHalfCopied is said of a directory that has a realm.CopyMarker.
const IsHalfCopied = "a copy into it is under way, or has stopped: run that again, or remove " + realm.CopyMarker

// Mixture names the frames that have been written again, or is empty.
func (s Sequence) Mixture() string {
	if len(s.Rewritten) == 0 {
		return ""
	}
	return "written again " + s.Rewritten.String()
}

// Faults describes what is unfinished in a sequence, or is empty.
func (s Sequence) Faults() string {
	var faults []string
	note := func(fault string, frames Ranges) {
		if len(frames) > 0 {
			faults = append(faults, fault+" "+frames.String())
		}
	}
	note("missing", s.Missing)
	note(isEmpty, s.Empty)
	note(isDamaged, s.Damaged)
	note(isUnwritten, s.Unwritten)
	note("different size or channels", s.Odd)
	note(isSpecial, s.Links)
	note(isOpen, s.Open.without(s.Abandoned.numbers()))
	note(isAbandoned, s.Abandoned)
	note("too old", s.Old)
	return strings.Join(faults, "; ")
}

// TimeLayout is how Options.Since is shown.
const TimeLayout = "2006-01-02 15:04:05 -07:00"

// Verdict says whether a tree is complete, or else why it is not.
type Verdict string

// The verdicts. Of those that apply, a report has the first.
const (
	Unfinished   Verdict = "unfinished"     // A sequence or a still has a fault, or a pass has no frames.
	PartlySeen   Verdict = "partly_checked" // The survey was ended early.
	NoFrames     Verdict = "no_frames"
	UnknownRange Verdict = "unknown_range" // Frames may be missing at either end.
	Unchecked    Verdict = "unchecked"     // Something may be unfinished, and there is no way to tell.
	Mixed        Verdict = "mixed"         // Frames have been written again, so they may be of several takes.
	Complete     Verdict = "complete"
)

// TakesDir is the directory of a shot that has the declarations of its takes.
const TakesDir = ".takes"

// Report is what a survey has found.
type Report struct {
	Verdict   Verdict    `json:"verdict"`
	Ready     bool       `json:"ready"` // The verdict is Complete.
	Partial   bool       `json:"partial"`
	Names     uint64     `json:"names"`
	Sequences []Sequence `json:"sequences"`
	// NotBegun lists the directories that have a range of their own, and no frames in or below them.
	NotBegun []string `json:"not_begun"`
	// Emptied has a line for each pass that had frames, and has none.
	Emptied []string `json:"emptied"`
	// HalfCopied lists the directories that have a realm.CopyMarker. They may lack anything, also their files' records.
	HalfCopied []string `json:"half_copied,omitempty"`
	// BadStills has a line for each unfinished picture or cache that has no frame number.
	BadStills []string `json:"bad_stills"`
	// Unchecked has a line for whatever no check vouches for: a format that cannot be checked, files that
	// may be frames of a pass with gaps, a link to something that was not checked, or a past that cannot be read.
	Unchecked []string `json:"unchecked"`
	// LeftOut names all else that is no frame, with the reason. It does not change the verdict.
	LeftOut []string `json:"left_out"`
	// OtherOpen lists what was being written and is no frame, such as a log.
	OtherOpen []string `json:"other_open"`
	// Notes say what was assumed, and what cannot be known. They do not change the verdict.
	Notes []string `json:"notes"`

	lasting   string // The first line of Unchecked that is about no temporary file.
	trustable bool   // Options.Trust can settle a line of Unchecked.
}

func newReport() *Report {
	return &Report{
		Sequences: []Sequence{}, NotBegun: []string{}, Emptied: []string{}, BadStills: []string{},
		Unchecked: []string{}, LeftOut: []string{}, OtherOpen: []string{}, Notes: []string{},
	}
}

func (r *Report) noteUnchecked(path, why string, lasting bool) {
	line := path + ": " + why
	if r.Unchecked = append(r.Unchecked, line); lasting {
		r.lasting = cmp.Or(r.lasting, line)
	}
}

// Obstacle returns a line of Unchecked that will still be there when the render has ended, or "".
func (r *Report) Obstacle() string { return r.lasting }

// StaysMixed reports whether frames have been written again that cannot be temporary files. No further write mends that.
func (r *Report) StaysMixed() bool {
	return r.Verdict == Mixed || slices.ContainsFunc(r.Sequences, func(s Sequence) bool { return len(s.Rewritten) > 0 && s.rendered })
}

// LacksOnlyEmptied reports whether its only faults are in Emptied. Earlier snapshots may explain those, so
// a survey with Options.NamesOnly has then not settled the verdict.
func (r *Report) LacksOnlyEmptied() bool {
	return len(r.Emptied) > 0 && len(r.Faults()) == len(r.Emptied)
}

// MayTrust reports whether Options.Trust would settle something that is unchecked.
func (r *Report) MayTrust() bool { return r.trustable }

// LacksRange reports whether any sequence has no known range.
func (r *Report) LacksRange() bool {
	return slices.ContainsFunc(r.Sequences, func(s Sequence) bool { return !s.RangeKnown })
}

// Faults has a line for each sequence, directory or still that is unfinished.
func (r *Report) Faults() (lines []string) {
	for _, s := range r.Sequences {
		if faults := s.Faults(); faults != "" {
			lines = append(lines, s.Path+": "+faults)
		}
	}
	for _, dir := range r.NotBegun {
		lines = append(lines, dir+": has a frame range, and no frames")
	}
	for _, dir := range r.HalfCopied {
		lines = append(lines, dir+": "+IsHalfCopied)
	}
	return slices.Concat(lines, r.Emptied, r.BadStills)
}

// Mixtures has a line for each sequence with frames that have been written again.
func (r *Report) Mixtures() (lines []string) {
	for _, s := range r.Sequences {
		if mixture := s.Mixture(); mixture != "" {
			lines = append(lines, s.Path+": "+mixture)
		}
	}
	return lines
}

// Lacks has a line for all that keeps its sequences and stills from being complete. Each begins with a path.
func (r *Report) Lacks(mayBeMixed bool) []string {
	lines := slices.Concat(r.Faults(), r.Unchecked)
	for _, s := range r.Sequences {
		if !s.RangeKnown {
			lines = append(lines, s.Path+": its frame range is unknown")
		}
	}
	if !mayBeMixed {
		lines = append(lines, r.Mixtures()...)
	}
	return lines
}

// SinceAdvice ends one of the Notes on a complete shot.
const SinceAdvice = "; --since demands new frames"

func (r *Report) conclude(options Options) {
	r.Verdict = r.judge(options.Mixed)
	r.Ready = r.Verdict == Complete
	if !options.Since.IsZero() {
		r.Notes = append(r.Notes, "--since was taken as "+options.Since.Format(TimeLayout))
	} else if r.Ready && !options.Mixed {
		r.Notes = append(r.Notes, "a render that has not begun leaves no trace"+SinceAdvice)
	}
}

func (r *Report) judge(mayBeMixed bool) Verdict {
	switch {
	case len(r.Faults()) > 0:
		return Unfinished
	case r.Partial:
		return PartlySeen
	case len(r.Sequences) == 0:
		return NoFrames
	case r.LacksRange():
		return UnknownRange
	case len(r.Unchecked) > 0:
		return Unchecked
	case len(r.Mixtures()) > 0 && !mayBeMixed:
		return Mixed
	}
	return Complete
}
