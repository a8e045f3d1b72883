package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// How a shard keeps the sizes of directories, and tells them. See package sums.

// countBudget makes a command that counts take about a millisecond.
const countBudget = 1024

// inodeChanged is told before an inode is stored. Its last state is nil if it is new.
func (u *update) inodeChanged(was, now *pb.Inode) {
	u.summer.Changed(was, now)
	u.meter.NoteAnnouncement(&u.Reader, now)
}

func (u *update) moveDir(move *pb.Decision_Move) {
	dir, to := realm.Ino(move.Dir), realm.Ino(move.Parent)
	// A shard that has skipped a mend has another tree than the timeline until the recovery mends it again.
	if (u.totals.Lost || u.totals.Mending) && u.Level >= level.Two && u.Under(to, dir) {
		return // The move would make a loop, which no climb would leave.
	}
	if to == 0 && dir.Shard() == u.id {
		u.lastParents.add(dir, u.Parent(dir, realm.Live))
	}
	if laden := u.summer.Moving(dir, to); laden {
		u.meter.Moved()
	}
	if u.Move(move); to == 0 && u.meter.Limits[move.Dir] != nil {
		u.setQuota(&pb.Quota{Dir: move.Dir})
	}
}

// needsCount is called in a View. A shard at position 0 may be taking in its starting state, which replaces all its keys.
func (m *Machine) needsCount() bool {
	return !m.sums.Exact() && m.totals.Position != 0 && !m.outdated.Load()
}

// keepCounting proposes the commands that make the sums exact.
func (l *leader) keepCounting() {
	command := &pb.ShardCommand{What: &pb.ShardCommand_Count{Count: countBudget}}
	for {
		var needed bool
		l.group.View(func(pebble.Reader) { needed = l.machine.needsCount() })
		if needed && l.paced(command, 1) == nil {
			continue
		}
		select {
		case <-l.accounts.uncounted:
		case <-l.ctx.Done():
			return
		}
	}
}

// whenExact calls `use` in a View in which the sums are exact, and have all that was committed before the call.
func (l *leader) whenExact(ctx context.Context, use func(pebble.Reader)) error {
	if err := l.barrier(ctx); err != nil {
		return err
	}
	ctx, done := l.poll(ctx)
	defer done()
	err := l.group.Await(ctx, func(state pebble.Reader) bool {
		exact := l.machine.sums.Exact()
		if exact {
			use(state)
		}
		return exact
	})
	if err != nil {
		return wire.Unavailable("shard %d is adding up the sizes of its directories", l.machine.id)
	}
	return nil
}

func (l *leader) dirSizes(ctx context.Context, request *pb.DirSizesRequest) (*pb.DirSizesReply, error) {
	if len(request.Dirs) > wire.MaxDirSizes {
		return nil, wire.Malformed("ask about %d directories at a time", wire.MaxDirSizes)
	}
	m, reply := l.machine, &pb.DirSizesReply{}
	var exact, switching bool
	if l.group.View(func(pebble.Reader) { exact = m.sums.Exact() }); request.AtOnce && !exact {
		return reply, nil
	}
	err := l.whenExact(ctx, func(state pebble.Reader) {
		r := m.records.Read(state)
		reply.Position = m.totals.Position
		for _, number := range request.Dirs {
			dir, size := realm.Ino(number), &pb.DirSizesReply_Size{}
			if scopeOf(ctx, r).hasDir(dir, realm.Live) {
				sum := m.sums.Below(state, dir)
				size.Bytes, size.Stored, size.Files, size.Dirs = sum.ClampedBytes(), uint64(sum.Stored), uint64(sum.Files-sum.Dirs), uint64(sum.Dirs)
				switching = switching || m.isSwitchingAround(r, dir)
			}
			reply.Sizes = append(reply.Sizes, size)
		}
	})
	if switching {
		return nil, wire.Unavailable("a part of the directory is being restored from a snapshot")
	}
	return reply, err
}

// isSwitchingAround reports whether a directory's sum could show half of a rollback or a clone.
func (m *Machine) isSwitchingAround(r records.Reader, dir realm.Ino) bool {
	for _, job := range m.restores {
		if job.Stage == pb.Restore_SWITCHING && (r.Under(realm.Ino(job.Target.Dir), dir) || within(r, job, dir, nil)) {
			return true
		}
	}
	return false
}
