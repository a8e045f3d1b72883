package client

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/schedule"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Hold protects one of a directory's own snapshots from deletion and from expiry. Each
// user has a hold of her own, and the snapshot is protected for as long as it has any.
func (c *Client) Hold(ctx context.Context, dir Node, name string, uid uint32) (Snapshot, error) {
	return c.setHold(AsUser(ctx, uid), dir, name, &pb.KeepRequest_SetHold{Hold: &pb.Hold{Uid: uid}})
}

// Release takes away the holds of all users. Those of other credentials stay, unless
// this is an administrator's. It fails with EPERM if there are only such holds.
func (c *Client) Release(ctx context.Context, dir Node, name string) (Snapshot, error) {
	return c.setHold(ctx, dir, name, &pb.KeepRequest_SetHold{})
}

// ReleaseOwn takes away one user's hold. It fails with EPERM if only others have any.
func (c *Client) ReleaseOwn(ctx context.Context, dir Node, name string, uid uint32) (Snapshot, error) {
	return c.setHold(AsUser(ctx, uid), dir, name, &pb.KeepRequest_SetHold{Only: &pb.Hold{Uid: uid}})
}

func (c *Client) setHold(ctx context.Context, dir Node, name string, change *pb.KeepRequest_SetHold) (Snapshot, error) {
	if realm.CheckSnapshotName([]byte(name)) != 0 {
		return Snapshot{}, syscall.ENOENT
	}
	change.Dir, change.Name, change.Sequence = dir.Ino, []byte(name), expectedSequence(ctx)
	reply, err := c.keep(ctx, dir, &pb.KeepRequest{What: &pb.KeepRequest_Hold{Hold: change}})
	if err != nil {
		return Snapshot{}, err
	}
	return describe(reply.Snapshot, dir.Ino), nil
}

func (c *Client) keep(ctx context.Context, dir Node, request *pb.KeepRequest) (reply *pb.KeepReply, err error) {
	_, err = c.withTicket(ctx, dir, func(ctx context.Context, ticket *pb.Ticket) (_ *pb.SnapshotReply, err error) {
		request.Ticket = ticket
		reply, err = ask(ctx, c, wire.Keep, realm.Timeline, request)
		return nil, err
	})
	return reply, err
}

// Schedule has the cluster take snapshots by the clock, and delete old ones.
type Schedule struct {
	ID   uint64
	Name string // Unique in the cluster. An empty one is filled in.
	// Path is where the schedule's directory is now, or empty if that has been removed.
	Path string
	Dir  uint64 `json:",omitzero"` // Its inode. AddSchedule ignores this and Path.
	// Pattern picks directories below that, as in a shell. Empty picks the directory itself.
	Pattern string
	Every   time.Duration
	// It keeps the Last few snapshots of each directory, behind those the first of so
	// many hours, and behind those the first of so many days.
	Last, Hourly, Daily uint32
	SkipUnchanged       bool
	UID                 uint32
}

func (s Schedule) encode(dir uint64) *pb.Schedule {
	return &pb.Schedule{
		Name: s.Name, Dir: dir, Pattern: []byte(s.Pattern), EveryNanoseconds: int64(s.Every),
		Last: s.Last, Hourly: s.Hourly, Daily: s.Daily, SkipUnchanged: s.SkipUnchanged, Uid: s.UID,
	}
}

func decodeSchedule(s *pb.Schedule) Schedule {
	return Schedule{
		ID: s.GetId(), Name: s.GetName(), Dir: s.GetDir(), Path: string(s.GetPath()), Pattern: string(s.GetPattern()), Every: time.Duration(s.GetEveryNanoseconds()),
		Last: s.GetLast(), Hourly: s.GetHourly(), Daily: s.GetDaily(), SkipUnchanged: s.GetSkipUnchanged(), UID: s.GetUid(),
	}
}

// Check returns what is wrong with a new schedule, in words for its author.
func (s Schedule) Check() error { return schedule.Check(s.encode(0)) }

// AddSchedule starts a schedule, which follows the directory wherever that moves.
func (c *Client) AddSchedule(ctx context.Context, dir Node, s Schedule) (Schedule, error) {
	if err := s.Check(); err != nil {
		return Schedule{}, fmt.Errorf("%w: %w", err, syscall.EINVAL)
	}
	reply, err := c.keep(AsUser(ctx, s.UID), dir, &pb.KeepRequest{What: &pb.KeepRequest_Add{Add: s.encode(dir.Ino)}})
	return decodeSchedule(reply.GetSchedule()), err
}

// RemoveSchedule ends a schedule. Its snapshots stay.
func (c *Client) RemoveSchedule(ctx context.Context, id uint64) error {
	_, err := c.keep(ctx, Root, &pb.KeepRequest{What: &pb.KeepRequest_Remove{Remove: id}})
	return err
}

// Schedules returns all of the cluster's schedules, oldest first.
func (c *Client) Schedules(ctx context.Context) (schedules []Schedule, _ error) {
	for after := uint64(0); ; after = schedules[len(schedules)-1].ID {
		page, more, err := c.SchedulesAfter(ctx, after)
		if schedules = append(schedules, page...); !more {
			return schedules, err
		}
	}
}

// SchedulesAfter is Schedules, a page at a time, for those with a higher ID than the given one.
func (c *Client) SchedulesAfter(ctx context.Context, id uint64) (page []Schedule, more bool, _ error) {
	reply, err := ask(ctx, c, wire.Schedules, realm.Timeline, &pb.SchedulesRequest{After: id})
	for _, s := range reply.GetSchedules() {
		page = append(page, decodeSchedule(s))
	}
	return page, reply.GetMore(), err
}
