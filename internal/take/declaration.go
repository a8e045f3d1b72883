// Package take knows whether a render job has delivered its frames, by recorded facts alone.
//
// A take is one job's attempt at some frames of a shot. Its declaration is the file SHOT/.takes/NAME, so snapshots,
// rollbacks and copies carry it. Its tasks stamp their writes with its id, and one that succeeds accepts its files. The
// stamp and the acceptance are in each file's inode, and any write clears the acceptance. A take is safe if every
// declared file has it. Each task leaves a record of the other takes' files that it has read (reads.go), and its frames are
// outdated when those change. The timeline keeps the pins of the inputs. There is no other state.
//
// Judge (verdict.go) gives the one verdict that the commands and the console show.
package take

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// format is that of the declarations which this release writes, and the latest that it reads.
	format = 1

	// MaxFrames, MaxOutputs and MaxFiles bound a take. The last is for the product of the other two.
	MaxFrames  = 100_000
	MaxOutputs = 1000
	MaxFiles   = 3_000_000
)

// Take is a declaration. Its file has this as JSON, and changes only when the take is cancelled.
type Take struct {
	Format    int       `json:"format"`
	Name      string    `json:"name"`
	ID        uint64    `json:"id,string"` // Drawn at random, so that a name can be used again after a rollback.
	Number    int       `json:"number"`    // Higher than those of the takes that the shot had before.
	Frames    string    `json:"frames"`
	Outputs   []Output  `json:"outputs"`
	Inputs    []Input   `json:"inputs,omitempty"`
	Links     []Link    `json:"links,omitempty"`
	Fixes     uint64    `json:"fixes,string,omitempty"` // An ID.
	Job       string    `json:"job,omitempty"`          // The render manager's name for the job that has begun it.
	Begun     time.Time `json:"begun"`
	UID       uint32    `json:"uid"`
	Cancelled bool      `json:"cancelled,omitempty"`

	frames []int64 // Ascending.
	fixed  *Take   // Nil if Fixes is 0, or if that take has gone.
	home   string  // The way to its shot from the top of the tree that is judged, and a slash. It is empty if the shot is that top.
}

// Input is a directory that all the tasks see in the same state.
type Input struct {
	Path     string `json:"path"`               // From the shot, since machines differ in their mount points.
	Snapshot string `json:"snapshot,omitempty"` // Empty for a pin that is kept for the take.
	Sequence uint64 `json:"sequence,string"`
	Origin   uint64 `json:"origin,string,omitempty"` // What the copies of the Snapshot have, at a mirror.
	// Takes has the names of those of the shot whose outputs it holds.
	Takes []string `json:"takes,omitempty"`
	// Awaited has the frames in it that other takes had yet to deliver.
	Awaited []Awaited `json:"awaited,omitempty"`
}

// Link is a symbolic link on the way to an input, with the target that it had when the take began.
type Link struct {
	Path   string `json:"path"` // From the shot.
	Target string `json:"target"`
	Dir    uint64 `json:"dir,string,omitempty"` // The inode of its directory. Takes from before level 5 may lack it.
}

// checkName allows what can also name a snapshot, and follow the @ in SHOT@NAME.
func checkName(name string) error {
	if realm.CheckSnapshotName([]byte(name)) != 0 || name[0] == '.' || strings.Contains(name, "@") || !isText(name) {
		return fmt.Errorf(`%q cannot name a take: a name has 1 to %d bytes of text, no "/" or "@", and does not start with "_" or "."`, name, realm.MaxSnapshotName)
	}
	return nil
}

func isText(s string) bool { return utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl) }

// ParseFrames returns the frames of a range in ascending order.
func ParseFrames(text string) ([]int64, error) {
	set, err := frames.ParseSet(text)
	if err != nil {
		return nil, err
	}
	var all []int64
	for _, run := range set.Runs() {
		if more := uint64(run[1] - run[0]); more >= uint64(MaxFrames-len(all)) {
			return nil, fmt.Errorf("%q has too many frames: a take may have %d", text, MaxFrames)
		}
		for i := range run[1] - run[0] + 1 {
			all = append(all, run[0]+i)
		}
	}
	return all, nil
}

// formatFrames undoes ParseFrames.
func formatFrames(ascending []int64) string {
	var runs []string
	for _, run := range runsOf(ascending) {
		runs = append(runs, run.String())
	}
	return strings.Join(runs, ",")
}

func runsOf(ascending []int64) (runs frames.Ranges) {
	for len(ascending) > 0 {
		n := 1
		for n < len(ascending) && ascending[n] == ascending[n-1]+1 {
			n++
		}
		runs, ascending = append(runs, frames.Range{ascending[0], ascending[n-1]}), ascending[n:]
	}
	return runs
}

// split returns those of some frames that another list has too, and the rest. Both are ascending.
func split(some, others []int64) (shared, rest []int64) {
	for _, frame := range some {
		if _, found := slices.BinarySearch(others, frame); found {
			shared = append(shared, frame)
		} else {
			rest = append(rest, frame)
		}
	}
	return shared, rest
}

// check also fills in the frames. Anybody who can write in the shot may have edited the file.
func (t *Take) check() (err error) {
	switch t.frames, err = ParseFrames(t.Frames); {
	case t.Format > format:
		return errors.New("a later release of realmfs has written it")
	case err != nil:
		return err
	case t.ID == 0:
		return errors.New("it has no id")
	case len(t.Outputs) == 0:
		return errors.New("name at least one --output, such as 'render/beauty.####.exr'")
	case len(t.Outputs) > MaxOutputs || len(t.Outputs)*len(t.frames) > MaxFiles:
		return fmt.Errorf("a take may have %d outputs and %d files", MaxOutputs, MaxFiles)
	}
	for i, o := range t.Outputs {
		if err := o.check(); err != nil {
			return err
		} else if slices.ContainsFunc(t.Outputs[:i], o.isLike) {
			return fmt.Errorf("the output %q is named twice: give it only the last step that writes it", o.Pattern)
		}
	}
	return cmp.Or(checkName(t.Name), t.checkInputs())
}

func (t *Take) checkInputs() error {
	isWay := func(way string) bool { return !path.IsAbs(way) && path.Clean(way) == way }
	if len(t.Inputs) > wire.MaxInputs {
		return fmt.Errorf("a take may have %d inputs", wire.MaxInputs)
	}
	for _, input := range t.Inputs {
		if !isWay(input.Path) || input.Sequence == 0 {
			return fmt.Errorf("the input %q lacks a plain path from the shot, or its state", input.Path)
		}
	}
	for _, link := range t.Links {
		if !isWay(link.Path) || link.Target == "" {
			return fmt.Errorf("the link %q lacks a plain path from the shot, or its target", link.Path)
		}
	}
	return nil
}

func compareAge(a, b *Take) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
}

// history returns the take, the one that it fixes, and so on.
func (t *Take) history() (takes []*Take) {
	for ; t != nil; t = t.fixed {
		takes = append(takes, t)
	}
	return takes
}

// part is some frames of one output, and the take that must have delivered them.
type part struct {
	take *Take
	Output
	frames []int64
}

// partsOf returns some frames of those of the take's own outputs that pass a test.
func (t *Take) partsOf(frames []int64, wanted func(Output) bool) (parts []part) {
	for _, o := range t.Outputs {
		if wanted(o) {
			parts = append(parts, part{t, o, frames})
		}
	}
	return parts
}

func anyOutput(Output) bool { return true }

// parts returns all the declared files: the take's own, and those that it leaves to the takes that it fixes.
func (t *Take) parts() []part {
	parts := t.partsOf(t.frames, anyOutput)
	if t.fixed == nil {
		return parts
	}
	for _, p := range t.fixed.parts() {
		if _, p.frames = p.splitBy(t); len(p.frames) > 0 {
			parts = append(parts, p)
		}
	}
	return parts
}

func (t *Take) receipt(path string) uint64 { return control.Receipt(t.ID, path) }

func digest(text string) uint64 { return control.Digest(text) }

func newID() uint64 { return digest(rand.Text()) }
