package frames

import (
	"cmp"
	"slices"
	"strings"
)

// Sequence is the files of one directory whose names differ only in their last number,
// which they all pad alike.
type Sequence struct {
	Path string `json:"path"` // Such as render/beauty.####.exr.
	// First and Last are the range that it was held to. If that is not known, they are
	// the lowest and the highest number in any sequence of its directory.
	First      uint64 `json:"first"`
	Last       uint64 `json:"last"`
	RangeKnown bool   `json:"range_known"`
	Frames     int    `json:"frames"`  // How many files are in the range.
	Outside    int    `json:"outside"` // How many are not. Nothing else is said about those.
	// Checked is false if only names and sizes were looked at, as for an unknown format.
	Checked bool   `json:"contents_checked"`
	Missing Ranges `json:"missing"`
	Empty   Ranges `json:"empty"`
	Open    Ranges `json:"open"` // For writing.
	Damaged Ranges `json:"damaged"`
	// Links are symbolic links and the like. A snapshot does not keep what they lead to.
	Links Ranges `json:"links"`
}

// Faults describes what is wrong with a sequence, or is empty.
func (s Sequence) Faults() string {
	var faults []string
	note := func(fault string, frames Ranges) {
		if len(frames) > 0 {
			faults = append(faults, fault+" "+frames.String())
		}
	}
	note("missing", s.Missing)
	note("empty", s.Empty)
	note("cut short or damaged", s.Damaged)
	note("not a regular file", s.Links)
	note("still being written", s.Open)
	return strings.Join(faults, "; ")
}

// Verdict says whether a tree is safe to review, or else why it is not.
type Verdict string

// The verdicts. Of those that apply, a report has the first.
const (
	Unfinished   Verdict = "unfinished"     // A sequence or a still has a fault, or a sequence has not been begun.
	PartlySeen   Verdict = "partly_checked" // The survey was ended early.
	NoFrames     Verdict = "no_frames"
	UnknownRange Verdict = "unknown_range" // Frames may be missing at either end.
	Unchecked    Verdict = "unchecked"     // Something may be unfinished, and there is no way to tell.
	Safe         Verdict = "safe"
)

// Report is what a survey has found.
type Report struct {
	Verdict   Verdict    `json:"verdict"`
	Ready     bool       `json:"ready"` // The verdict is Safe.
	Partial   bool       `json:"partial"`
	Names     uint64     `json:"names"`
	Sequences []Sequence `json:"sequences"`
	// NotBegun lists the directories that have a range of their own, and no frames in or below them.
	NotBegun []string `json:"not_begun"`
	// BadStills has a line for each unfinished picture that has no frame number.
	BadStills []string `json:"bad_stills"`
	// Unchecked has a line for each sequence or still of an unknown format, and for each
	// symbolic link that may lead to frames outside the tree.
	Unchecked []string `json:"unchecked"`
	// OtherOpen lists what was being written and is no frame, such as a log.
	OtherOpen []string `json:"other_open"`

	lasting string // The first line of Unchecked that is about no temporary file.
}

func (r *Report) noteUnchecked(path, why string, lasting bool) {
	line := path + ": " + why
	if r.Unchecked = append(r.Unchecked, line); lasting {
		r.lasting = cmp.Or(r.lasting, line)
	}
}

// Obstacle returns a line of Unchecked that will still be there when the render has ended, or "".
func (r *Report) Obstacle() string { return r.lasting }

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
	return append(lines, r.BadStills...)
}

func (r *Report) judge() Verdict {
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
	}
	return Safe
}
