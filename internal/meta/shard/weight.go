package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Every replica applies every command, and applies it again after a restart, while all
// other commands wait. So the leader bounds a command before it proposes it. The size of
// a request does not tell its cost, since a few bytes can name a large inode that is deep
// in the tree. The leader therefore weighs it against the records (see wire.MaxStepWeight).
//
//   - A commit, or a batch of the timeline's events, is cut off at maxCommandWeight. The
//     rest goes into later commands.
//   - A step that changes several files cannot be cut. Above wire.MaxStepWeight it is refused, unless it
//     keeps to wire.SureStepFiles. Those files share one search of the tree (see records.Writer.Foresee).
//   - What is left is an operation on one file or one name, or one event. The limits on
//     depth, links, extended attributes, locks and open files bound those. A truncation and
//     the end of a session leave what is too much to the sweep (see sweep.go).
//
// The scale sees only the tree of today, but the search for a record's holder also goes through
// the tree's past. So Apply counts its work too (see records.Writer.Work), and every command
// that has several parts ends after the part that spends its budget. Whoever sent it sends the rest again.

const (
	maxCommandWeight = 8 << 20
	// ordinaryWeight is what a budget's estimate from the size of a commit is taken to cover.
	ordinaryWeight = 256 << 10
	// maxHeld bounds the files that a session has open for writing on one shard, and also
	// those on which it has locks. See mayWriteMore for write-backs.
	maxHeld = 1 << 16
	// lockBytes is the least that a lock takes in its record.
	lockBytes = 8
)

var errTooHeavy = wire.Malformed("a step may change at most %d files, and fewer if they are large or deep in the tree", wire.MaxStepFiles)

// errSettling is to be tried again, like any errLocked.
var errSettling = fmt.Errorf("the files of the step take more than one command to settle: %w", errLocked)

// spent reports whether the command has done as much as one should.
func (u *update) spent() bool { return u.Work() >= maxCommandWeight }

// settle bounds a step that changes several files, and so cannot be cut. If the searches for
// their holders are too much, it fails, but first stores the files that it has got through,
// unchanged. Their past is then dealt with, and the next try gets further.
func (u *update) settle(session realm.Session, changes *pb.Changes) error {
	if isOneFile(changes) {
		return nil
	}
	files := slices.Clone(changes.Releases)
	for _, file := range changes.Files {
		files = append(files, file.Ino)
	}
	slices.Sort(files)
	files = slices.DeleteFunc(slices.Compact(files), func(ino uint64) bool { return u.leases[realm.Ino(ino)].session != session })
	limit := u.Work() + u.maxStepWeight
	for i, ino := range files {
		if u.Work() > limit {
			for _, ino := range files[:i] {
				u.Put(u.Edit(realm.Ino(ino)))
			}
			return errSettling
		}
		u.Foresee(realm.Ino(ino))
	}
	return nil
}

// scale adds up weights. It stops reading records once it is past wire.MaxStepWeight.
type scale struct {
	*Machine
	records.Reader
	state  pebble.Reader
	weight int
}

func (m *Machine) newScale(state pebble.Reader) *scale {
	return &scale{Machine: m, Reader: m.records.Read(state), state: state}
}

func (s *scale) full() bool { return s.weight > maxCommandWeight }

func (s *scale) addAncestors(dirs ...uint64) {
	for range s.Above(realm.Live, dirs...) {
		if s.weight > wire.MaxStepWeight {
			return
		}
		s.weight += wire.AncestorWeight
	}
}

// addInode returns nil for an inode that this shard does not have.
func (s *scale) addInode(ino uint64) (inode *pb.Inode) {
	if realm.Ino(ino).Shard() == s.id && s.weight <= wire.MaxStepWeight {
		inode = s.Inode(realm.Ino(ino), realm.Live)
	}
	s.weight += wire.InodeWeight(inode)
	s.addAncestors(inode.GetParents()...)
	return inode
}

// addPlace adds a name with its directory, and with the inode that it leads to.
func (s *scale) addPlace(place *pb.Place) {
	if place == nil {
		return
	}
	s.addAncestors(place.Dir)
	if s.addInode(place.Dir) != nil && realm.CheckName(place.Name) == 0 {
		s.addInode(s.Entry(realm.Ino(place.Dir), place.Name, realm.Live).GetIno())
	}
}

// addChanges reports whether they are light enough to be applied at all.
func (s *scale) addChanges(changes *pb.Changes) bool {
	if max(len(changes.GetFiles()), len(changes.GetReleases()), len(changes.GetUnfinished())) > wire.MaxStepFiles {
		return false
	}
	before, objects := s.weight, 0
	for _, change := range changes.GetFiles() {
		s.addInode(change.Ino)
		objects += len(change.Objects)
	}
	s.weight += wire.RecordWeight * objects
	for _, ino := range changes.GetReleases() {
		s.addInode(ino)
	}
	// What the client has chosen counts against it. What its files have become does not.
	sure := max(len(changes.GetFiles()), len(changes.GetReleases())) <= wire.SureStepFiles && wire.RecordWeight*objects <= wire.MaxStepWeight
	return sure || s.weight-before <= s.maxStepWeight
}

// isOneFile reports whether changes, which may be nil, are the ordinary save of a file or less.
func isOneFile(changes *pb.Changes) bool {
	const fewObjects = 1024
	files := changes.GetFiles()
	return max(len(files), len(changes.GetReleases()), len(changes.GetUnfinished())) <= 1 && (len(files) == 0 || len(files[0].Objects) <= fewObjects)
}

// addStep reports whether the step is light enough to be applied at all.
func (s *scale) addStep(step *pb.Step) bool {
	for _, place := range wire.PlacesOf(step) {
		s.addPlace(place)
	}
	if lock := step.GetSetLock(); lock != nil {
		file := cmp.Or(s.Inode(realm.Ino(lock.Ino), realm.Live).GetLockedAs(), lock.Ino)
		kv.Read(s.state, s.keys.locks.Uint(file), func(locks []byte) { s.weight += wire.ElementWeight * len(locks) / lockBytes })
	}
	if ino := subjectOf(step); ino != 0 {
		s.addInode(uint64(ino))
	}
	s.weight += len(step.GetSetXattr().GetXattr().GetValue()) + len(step.GetSetAttr().GetAccessAcl()) + len(step.GetSetAttr().GetDefaultAcl())
	return s.addChanges(step.GetChanges())
}

func (s *scale) addEvent(event *pb.Event) {
	if id := realm.Session(event.GetEnded()); id != 0 {
		s.weight += wire.RecordWeight * (s.writing(id) + int(s.sessions[id].GetLockedFiles()))
	}
	if decision := event.GetDecision(); decision != nil {
		part := s.prepared[laneOf(decision.Attempt)].GetPart()
		for _, edit := range part.GetEntries() {
			s.addInode(edit.Dir)
		}
		for _, edit := range part.GetLinks() {
			s.addInode(edit.Ino)
		}
		s.addChanges(part.GetChanges())
	}
	for _, moves := range [][]*pb.Decision_Move{event.GetDecision().GetMoves(), event.GetRestoring().GetMoves()} {
		for _, move := range moves {
			if s.weight += wire.RecordWeight; !isNew(move, event.Position) {
				s.addAncestors(move.Dir, move.Parent)
			} else if slices.Contains(event.GetDecision().GetShards(), uint32(s.id)) { // No other shard climbs from a new directory.
				s.addAncestors(move.Parent)
			}
		}
	}
}

// lighten drops the steps of a commit that must wait for the next. It fails if the first
// is too heavy, unless the commit has been carried out already and only wants its answer.
// The caller's budget pays for a heavy commit, since a small request can name large inodes.
func (l *leader) lighten(ctx context.Context, request *pb.CommitRequest) (err error) {
	if len(request.Steps) == 1 && isOneFile(request.Steps[0].GetChanges()) {
		return nil
	}
	var weight int
	l.group.View(func(state pebble.Reader) {
		s := l.machine.newScale(state)
		for i, step := range request.Steps {
			fits := s.addStep(step)
			if i > 0 && (!fits || s.full()) {
				request.Steps = request.Steps[:i]
				return
			}
			weight = s.weight
			if !fits {
				if earlier, _ := l.machine.answered(state, laneOfCommit(request), request.Number); earlier == nil {
					err = errTooHeavy
				}
				return
			}
		}
	})
	if weight > ordinaryWeight {
		return cmp.Or(wire.Charge(ctx, wire.Cost{Work: time.Duration(weight-ordinaryWeight) * wire.WeightWork}), err)
	}
	return err
}

// checkWeight is for a part of a step across shards, which only its own shard can weigh.
func (l *leader) checkWeight(part *pb.Part) (err error) {
	if isOneFile(part.Changes) {
		return nil
	}
	l.group.View(func(state pebble.Reader) {
		if !l.machine.newScale(state).addChanges(part.Changes) {
			err = errTooHeavy
		}
	})
	return err
}

// lightEvents returns those of some events that go into the next command.
func (l *leader) lightEvents(events []*pb.Event) []*pb.Event {
	if len(events) <= 1 {
		return events
	}
	l.group.View(func(state pebble.Reader) {
		s := l.machine.newScale(state)
		for i, event := range events {
			s.addEvent(event)
			if i > 0 && s.full() {
				events = events[:i]
				return
			}
		}
	})
	return events
}
