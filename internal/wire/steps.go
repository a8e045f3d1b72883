package wire

import (
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What clients, shards and the timeline must work out alike about a commit.

// Home returns the shard to which a step is offered, or 0 for an empty step.
func Home(step *pb.Step) realm.Shard {
	if changes := step.GetChanges(); len(changes.GetFiles())+len(changes.GetReleases()) == 0 && len(changes.GetSettleOn()) > 0 {
		return realm.Shard(changes.SettleOn[0])
	}
	return realm.Ino(homeInode(step)).Shard()
}

// homeInode returns the first inode that a step names, or 0.
func homeInode(step *pb.Step) (ino uint64) {
	switch op := step.GetOp().(type) {
	case *pb.Step_Changes:
		switch changes := op.Changes; {
		case len(changes.GetFiles()) > 0:
			ino = changes.Files[0].GetIno()
		case len(changes.GetReleases()) > 0:
			ino = changes.Releases[0]
		}
	case *pb.Step_Make:
		ino = op.Make.GetPlace().GetDir()
	case *pb.Step_Link:
		ino = op.Link.GetPlace().GetDir()
	case *pb.Step_Remove:
		ino = op.Remove.GetPlace().GetDir()
	case *pb.Step_Rename:
		ino = op.Rename.GetFrom().GetDir()
	case *pb.Step_SetAttr:
		ino = op.SetAttr.GetIno()
	case *pb.Step_SetXattr:
		ino = op.SetXattr.GetIno()
	case *pb.Step_SetLock:
		ino = op.SetLock.GetIno()
	}
	return ino
}

// Crosses reports whether a step is seen to need the timeline before anything is read.
func Crosses(step *pb.Step) bool {
	home := Home(step)
	away := func(ino uint64) bool { return realm.Ino(ino).Shard() != home }
	switch op := step.Op.(type) {
	case *pb.Step_Changes:
		return slices.ContainsFunc(op.Changes.GetFiles(), func(file *pb.FileChange) bool { return away(file.GetIno()) }) ||
			slices.ContainsFunc(op.Changes.GetReleases(), away)
	case *pb.Step_Make:
		return op.Make.GetMode()&syscall.S_IFMT == syscall.S_IFDIR
	case *pb.Step_Remove:
		return op.Remove.GetDir()
	case *pb.Step_Link:
		return away(op.Link.GetIno())
	case *pb.Step_Rename:
		return away(op.Rename.GetTo().GetDir())
	}
	return false
}

// Lanes is how many lanes a session has. The servers remember one answer and one undecided attempt
// for each, so a commit across shards has its lane to itself, and holds up none in the others.
const Lanes = 5

// CheckLane refuses a lane that no session has.
func CheckLane(lane uint32) error {
	if lane >= Lanes {
		return Malformed("a session has %d lanes", Lanes)
	}
	return nil
}

// CompareAttempts orders two attempts in one lane.
func CompareAttempts(a, b *pb.Attempt) int {
	return cmp.Or(
		cmp.Compare(a.GetNumber(), b.GetNumber()),
		cmp.Compare(a.GetHome(), b.GetHome()),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
		cmp.Compare(a.GetTry(), b.GetTry()))
}

// IsDecided reports whether an attempt has been decided, or ruled out by a later one. The
// list has the last such attempt of each lane that the session has used.
func IsDecided(decided []*pb.Attempt, attempt *pb.Attempt) bool {
	return slices.ContainsFunc(decided, func(last *pb.Attempt) bool {
		return last.Lane == attempt.GetLane() && CompareAttempts(attempt, last) <= 0
	})
}

// WithDecision returns a new list for IsDecided. An abort rules out its own attempt,
// and any other decision rules out every attempt at that commit.
func WithDecision(decided []*pb.Attempt, decision *pb.Decision) []*pb.Attempt {
	through := decision.Attempt
	if decision.Commit || decision.Errno != 0 {
		through = LastAttempt(through.Lane, through.Number)
	}
	return append(slices.DeleteFunc(slices.Clone(decided), func(last *pb.Attempt) bool { return last.Lane == through.Lane }), through)
}

// LastAttempt returns an attempt that comes after every real one at a commit.
func LastAttempt(lane uint32, number uint64) *pb.Attempt {
	return &pb.Attempt{Lane: lane, Number: number, Home: math.MaxUint32, Term: math.MaxUint64, Try: math.MaxUint64}
}

// TraceOf returns what is remembered of a rollback or a clone that is under way.
func TraceOf(job *pb.Restore) *pb.RestoreTrace {
	return &pb.RestoreTrace{Number: job.Number, Clone: job.Undo == nil, Target: job.Target, Began: job.Time, Top: cmp.Or(job.Top, job.Occupant)}
}

// IsGradual reports whether a restore, which may be nil, is in a gradual switch.
func IsGradual(job *pb.Restore) bool { return job.GetGradual() && job.Stage == pb.Restore_SWITCHING }

// MaxReceiving is how many reservations one caller may hold (R21).
const MaxReceiving = 16

// MaxAwaited is how many files a pb.RecallRequest may name, and so the longest ring of waiting clients that is found.
const MaxAwaited = 64
