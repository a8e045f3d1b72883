package control

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Plan tells a mount which take must deliver each file that a task may meet. Paths start at the shot.
type Plan struct {
	Dirs  map[uint64]string // Those of the task's outputs, by their inodes.
	Own   frames.Ranges     // The task's frames.
	Takes []PlannedTake     // The task's own, the one that this fixes, and so on.
	// LastSteps has the step that accepts each output of the task's own take.
	LastSteps map[frames.Output]uint32
}

// PlannedTake is what a take declares.
type PlannedTake struct {
	ID      uint64
	Frames  frames.Ranges
	Outputs []frames.Output
}

func (t PlannedTake) has(file string, some frames.Ranges) bool {
	return slices.ContainsFunc(t.Outputs, func(o frames.Output) bool {
		frame, found := o.Frame(file)
		return found && some.Has(frame)
	})
}

var anyFrame = frames.Ranges{{math.MinInt64, math.MaxInt64}}

// OwnerOf returns the id of the take that must deliver a file, or 0.
func (p *Plan) OwnerOf(file string) uint64 {
	for _, t := range p.Takes {
		if t.has(file, t.Frames) {
			return t.ID
		}
	}
	return 0
}

// IsOwn reports whether a file is one of the task's frames, in any of its take's outputs.
func (p *Plan) IsOwn(file string) bool { return len(p.Takes) > 0 && p.Takes[0].has(file, p.Own) }

// IsOutput is IsOwn for any frame.
func (p *Plan) IsOutput(file string) bool { return len(p.Takes) > 0 && p.Takes[0].has(file, anyFrame) }

// IsLastStep reports whether a step is the one that accepts a file.
func (p *Plan) IsLastStep(step uint32, file string) bool {
	for output, last := range p.LastSteps {
		if _, found := output.Frame(file); found && step == last {
			return true
		}
	}
	return false
}

// PlanOf returns as much as a command of level 4 has told of a task. It does not show which frames a
// fix keeps, so a fix gets no outputs: to read an old frame then fails its task.
func PlanOf(take uint64, sources StepSources) *Plan {
	p := &Plan{Dirs: map[uint64]string{}, Own: anyFrame, Takes: []PlannedTake{{ID: take, Frames: anyFrame}}}
	for _, o := range sources.Outputs {
		if p.Dirs[o.Dir] = fmt.Sprint(o.Dir); len(sources.Fixed) == 0 {
			p.Takes[0].Outputs = append(p.Takes[0].Outputs, frames.Output(path.Join(p.Dirs[o.Dir], string(o.Pattern))))
		}
	}
	return p
}

// SetPlan must precede the command. A mount of level 4 takes none, and fails a task that reads any file of another take.
func (t *Task) SetPlan(plan *Plan) error {
	text, err := json.Marshal(plan)
	for len(text) > 0 && err == nil {
		piece := text[:min(len(text), chunkSize)]
		text = text[len(piece):]
		_, err = t.call(nil, message{Operation: opSetPlan, Chunk: piece, More: len(text) > 0})
	}
	if errors.Is(err, ErrOtherVersion) || errors.Is(err, errUnproved) { // It takes an unknown operation for a change.
		return nil
	}
	return err
}

// Receipt stands for a take and a file's path, so that an acceptance does not follow a file to another name.
func Receipt(take uint64, file string) uint64 { return Digest(fmt.Sprint(take, "/", file)) }

// Digest is never 0, nor are its lower 32 bits. Stored records depend on it.
func Digest(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:]) | 1
}
