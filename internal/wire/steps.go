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
	var ino uint64
	switch op := step.GetOp().(type) {
	case *pb.Step_Changes:
		switch changes := op.Changes; {
		case len(changes.GetFiles()) > 0:
			ino = changes.Files[0].GetIno()
		case len(changes.GetReleases()) > 0:
			ino = changes.Releases[0]
		case len(changes.GetSettleOn()) > 0:
			return realm.Shard(changes.SettleOn[0])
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
	return realm.Ino(ino).Shard()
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

// CompareAttempts orders two attempts of one session. Nil comes first.
func CompareAttempts(a, b *pb.Attempt) int {
	return cmp.Or(
		cmp.Compare(a.GetNumber(), b.GetNumber()),
		cmp.Compare(a.GetHome(), b.GetHome()),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
		cmp.Compare(a.GetTry(), b.GetTry()))
}

// DecidedThrough returns the last attempt that a decision rules out: its own if
// it is an abort, and otherwise every attempt at that commit.
func DecidedThrough(decision *pb.Decision) *pb.Attempt {
	if !decision.Commit && decision.Errno == 0 {
		return decision.Attempt
	}
	return LastAttempt(decision.Attempt.GetNumber())
}

// LastAttempt returns an attempt that comes after every real one at a commit.
func LastAttempt(number uint64) *pb.Attempt {
	return &pb.Attempt{Number: number, Home: math.MaxUint32, Term: math.MaxUint64, Try: math.MaxUint64}
}

// TraceOf returns what is remembered of a rollback or a clone that is under way.
func TraceOf(job *pb.Restore) *pb.RestoreTrace {
	return &pb.RestoreTrace{Number: job.Number, Clone: job.Undo == nil, Target: job.Target, Began: job.Time, Top: cmp.Or(job.Top, job.Occupant)}
}
