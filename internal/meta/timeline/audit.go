package timeline

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The record of who did what to snapshots. A deed is written by the command that does
// it, so neither can survive a crash without the other.

const (
	// maxDeeds is how many each shelf keeps.
	maxDeeds = 20_000
	// sparedFor is how long a deletion or a rollback is kept at least. Whoever floods the audit could as well keep a snapshot for each line.
	sparedFor = 90 * 24 * time.Hour
	// maxDeedPath is how much of the end of a path is recorded.
	maxDeedPath = 1024
	// maxWithin is how many of the directories on that path are.
	maxWithin = 64
	deedsPage = 256
)

// shelf keeps the deeds that are many, or that a render node can do, from pushing out the rest.
type shelf byte

const (
	bySchedules shelf = iota
	creations
	decisions
	spared // It is no ring, but has the numbers of the deeds that isSpared has kept.
)

func shelfOf(deed *pb.Deed) shelf {
	switch {
	case deed.Credential == nil:
		return bySchedules
	case deed.Action >= pb.Deed_BEGIN_TAKE && deed.Action <= pb.Deed_ACCEPT_BY_HAND:
		return creations
	case deed.Action == pb.Deed_CREATE, deed.Action == pb.Deed_DELETE && credential.Role(deed.Credential.Role) == credential.Render:
		return creations
	}
	return decisions
}

func shortPath(state pebble.Reader, dir uint64, name []byte) []byte {
	path := pathOf(state, dir)
	if len(name) > 0 && len(path) > 1 {
		path = append(path, '/')
	}
	if path = append(path, name...); len(path) > maxDeedPath {
		return append([]byte("..."), path[len(path)-maxDeedPath:]...)
	}
	return path
}

// record completes a deed with who did it and when, and returns its number.
func (u update) record(deed *pb.Deed, ticket *pb.Ticket) uint64 {
	u.totals.Deeds++
	deed.Number, deed.Time, deed.Position = u.totals.Deeds, u.time, u.totals.Position
	if deed.Path == nil {
		deed.Path = shortPath(u.state, deed.Dir, nil)
	}
	for ino := range u.upward(deed.Dir) {
		deed.Within = append(deed.Within, ino)
	}
	deed.Within = deed.Within[max(0, len(deed.Within)-maxWithin):]
	if ticket != nil {
		deed.Credential = &pb.Holder{Name: u.caller.GetName(), Serial: u.caller.GetSerial(), Role: u.caller.GetRole()}
		deed.User, deed.Client = ticket.User, u.sessionOf(ticket).GetClient()
	}
	kv.Put(u.state, deedKeys.Uint(deed.Number), deed)

	// A shelf is a ring of places, each with the number of a deed.
	places := shelfKeys.Byte(byte(shelfOf(deed)))
	count := kv.GetUint(u.state, places)
	place := places.Uint(count % maxDeeds)
	if count >= maxDeeds {
		u.pushOut(kv.GetUint(u.state, place))
	}
	kv.PutUint(u.state, place, deed.Number)
	kv.PutUint(u.state, places, count+1)
	return deed.Number
}

func (u update) isSpared(number uint64) bool {
	deed := kv.Get[pb.Deed](u.state, deedKeys.Uint(number))
	destroys := deed.GetAction() == pb.Deed_DELETE || deed.GetAction() == pb.Deed_ROLLBACK
	return u.level() >= level.Three && destroys && shelfOf(deed) == decisions && time.Duration(u.time-deed.Time) < sparedFor
}

// pushOut takes a deed off its shelf. It also drops two spared ones whose time is over, which outpaces their coming.
func (u update) pushOut(number uint64) {
	waiting, dropped := shelfKeys.Byte(byte(spared)), 0
	for key := range kv.Range(u.state, waiting.Uint(kv.GetUint(u.state, waiting)), waiting.End()) {
		if dropped++; dropped > 2 || u.isSpared(key.LastUint()) {
			break
		}
		kv.PutUint(u.state, waiting, key.LastUint())
		kv.Delete(u.state, deedKeys.Uint(key.LastUint()))
		kv.Delete(u.state, key)
	}
	if u.isSpared(number) {
		kv.Set(u.state, waiting.Uint(number), nil)
	} else {
		kv.Delete(u.state, deedKeys.Uint(number))
	}
}

// recorded notes what a request has done to a snapshot or a schedule, unless it was
// refused. The ticket is nil for the work of a schedule.
func (u update) recorded(action pb.Deed_Action, ticket *pb.Ticket, outcome *pb.SnapshotOutcome) *pb.SnapshotOutcome {
	if outcome.Errno != 0 {
		return outcome
	}
	snapshot := outcome.Snapshot
	deed := &pb.Deed{Action: action, Dir: snapshot.GetDir(), Snapshot: snapshot.GetName()}
	if s := outcome.Schedule; s != nil {
		deed.Dir, deed.Schedule = s.Dir, s.Name
	} else if ticket == nil {
		deed.Schedule = kv.Get[pb.Schedule](u.state, scheduleKeys.Uint(snapshot.Schedule)).GetName()
	}
	u.record(deed, ticket)
	return outcome
}

// recordRestore notes a rollback or a clone as it begins, since it holds up writers from then on.
func (u update) recordRestore(job *pb.Restore, from *pb.Snapshot) uint64 {
	deed := &pb.Deed{Action: pb.Deed_CLONE, Dir: job.Target.Dir, Path: shortPath(u.state, job.Target.Dir, job.Target.Name), Snapshot: from.Name}
	if job.Undo != nil {
		deed.Action, deed.Undo = pb.Deed_ROLLBACK, job.Undo.Name
	} else {
		deed.Source, deed.SourceDir = shortPath(u.state, job.Source.Dir, job.Source.Name), job.Source.Dir
	}
	return u.record(deed, job.Ticket)
}

// recordRefusal amends the deed of a restore that came to nothing.
func (u update) recordRefusal(job *pb.Restore, errno uint32) {
	if deed := kv.Get[pb.Deed](u.state, deedKeys.Uint(job.Deed)); deed != nil {
		deed.Errno = errno
		kv.Put(u.state, deedKeys.Uint(job.Deed), deed)
	}
}

// wasDoneInside goes by where the directory was then. One that is moved in must not bring the names
// of its past along, and whoever moves or removes one must not hide what was done in it.
func wasDoneInside(state pebble.Reader, caller credential.Holder, deed *pb.Deed) bool {
	isTop := func(dir uint64) bool { return slices.Contains(caller.Subtrees, realm.Ino(dir)) }
	// An older deed has no list, and a subtree may begin below the end of one.
	return slices.ContainsFunc(deed.Within, isTop) || insideSince(state, caller, deed.Dir, deed.Position)
}

func (l *leader) deeds(ctx context.Context, request *pb.DeedsRequest) (*pb.DeedsReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.DeedsReply{}
	err := l.browse(ctx, func(state pebble.Reader) {
		caller, seen := wire.Caller(ctx), 0
		for key, value := range kv.Range(state, deedKeys.Uint(request.From), deedKeys.End()) {
			if seen++; seen > deedsPage {
				reply.Next = key.LastUint()
				return
			}
			deed := kv.Decode[pb.Deed](value)
			if !wasDoneInside(state, caller, deed) {
				continue
			}
			deed.Within = nil
			if deed.Action == pb.Deed_CLONE && !insideSince(state, caller, deed.SourceDir, deed.Position) {
				deed.Snapshot, deed.Source, deed.SourceDir = nil, nil, 0
			}
			reply.Deeds = append(reply.Deeds, deed)
		}
	})
	return reply, err
}
