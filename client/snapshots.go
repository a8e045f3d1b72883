package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Snapshot describes a snapshot as seen from a directory that it holds.
type Snapshot struct {
	Name      string // In that directory's .snap: NAME, or _NAME_INODE for an ancestor's.
	Sequence  uint64
	Dir       uint64 // On which it was taken.
	Created   time.Time
	UID       uint32
	Held      bool   // It cannot be deleted,
	HeldBy    uint32 // by this user's wish, and perhaps by that of later ones.
	Scheduled bool   // A schedule took it.
	Remains   bool   `json:",omitzero"` // A forced recovery has found a part of it lost.
	Origin    uint64 `json:",omitzero"` // See SnapshotOptions,
	Reserves  bool   `json:",omitzero"` // for this too.
	// Withheld says that the credential's subtrees hide it, and that only its Sequence is given. See PastAfter.
	Withheld bool `json:",omitzero"`
	Draft    bool `json:",omitzero"` // It has no name yet. See DraftSnapshot.
	// Forerunner is set if it is given for a removed directory that had this one's path, and is that inode. See PastAfter.
	Forerunner uint64 `json:",omitzero"`
	// If a rollback took it first, these are the inode that it rolled back, and the sequence of
	// the snapshot to which. They are 0 for a rollback from before format level 3.
	RolledBack, RolledBackTo uint64 `json:",omitzero"`
}

// OriginOf returns the Origin that a copy of one directory in the snapshot gets. It is odd. Sequences and inodes
// are unique only within a cluster, so it also takes in the time, which has nanoseconds.
// A copy stands for its original, so changes can be sent in either direction.
func (s Snapshot) OriginOf(dir uint64) uint64 {
	if s.Origin&1 != 0 && s.Dir == dir { // An ancestor's is a copy of something else.
		return s.Origin
	}
	hash := fnv.New64a()
	fmt.Fprint(hash, dir, s.Sequence, s.Created.UnixNano())
	return hash.Sum64() | 1
}

// IdentityBits are those of an origin that tell snapshots apart. The others say how a copy was made.
const IdentityBits = 1<<48 - 1

// IdentityOf is the part of OriginOf that a snapshot shares with all its copies.
func (s Snapshot) IdentityOf(dir uint64) uint64 { return s.OriginOf(dir) & IdentityBits }

func describe(snapshot *pb.Snapshot, from uint64) Snapshot {
	if snapshot.GetSequence() != 0 && snapshot.GetDir() == 0 {
		return Snapshot{Sequence: snapshot.Sequence, Withheld: true}
	}
	name := string(snapshot.GetName())
	if snapshot.GetDir() != from {
		name = fmt.Sprintf("_%s_%d", name, snapshot.GetDir())
	}
	return Snapshot{
		Name: name, Sequence: snapshot.GetSequence(), Dir: snapshot.GetDir(), Created: time.Unix(0, snapshot.GetCreated()), UID: snapshot.GetUid(),
		Held: snapshot.GetHold() != nil, HeldBy: snapshot.GetHold().GetUid(), Scheduled: snapshot.GetSchedule() != 0,
		Remains: snapshot.GetRemainsSince() != 0, Draft: snapshot.GetHidden().GetDraft(),
		Origin: snapshot.GetOrigin(), Reserves: snapshot.GetReserves(), RolledBack: snapshot.GetRolledBack(), RolledBackTo: snapshot.GetRolledBackTo(),
	}
}

// TimeName is the name of a snapshot that was given none.
func TimeName(t time.Time) string { return t.UTC().Format("2006-01-02-150405.000000") }

type userKey struct{}

// AsUser names, for the cluster's record, who asks for a change to snapshots whose
// call has no other place for that.
func AsUser(ctx context.Context, uid uint32) context.Context {
	return context.WithValue(ctx, userKey{}, &uid)
}

type sequenceKey struct{}

// OnlySnapshot keeps a deletion, a hold or a release to the snapshot that the caller has
// seen. If another has taken its name, the call fails with ENOENT.
func OnlySnapshot(ctx context.Context, sequence uint64) context.Context {
	return context.WithValue(ctx, sequenceKey{}, sequence)
}

// expectedSequence returns 0 unless the context comes from OnlySnapshot.
func expectedSequence(ctx context.Context) uint64 {
	sequence, _ := ctx.Value(sequenceKey{}).(uint64)
	return sequence
}

// SnapshotOptions say how to take a snapshot.
type SnapshotOptions struct {
	UID uint32
	// Flush is how long other clients get to commit what they have not confirmed.
	Flush time.Duration
	// Origin is kept with the snapshot. A program that copies snapshots notes there which one this is a copy of.
	Origin uint64
	// Reserves has all changes below the directory give EBUSY for as long as the snapshot exists, except those that are
	// Receiving under it. The call waits until earlier writers have let go. It gives EBUSY if the tree overlaps
	// another that is reserved.
	Reserves bool
	// Replaces is the sequence of the directory's reserving snapshot, which goes in the same step. If it has gone before, the call gives ENOENT.
	Replaces uint64
	// Draft is the sequence of a result of DraftSnapshot, which gets the name in place of a new snapshot. If it has gone, the call gives ESTALE.
	Draft uint64
}

// copyFlush has the shards ask about each mark below a copy, whose removal may have been told to an earlier leader, or to none.
// A copy that had a closed file unfinished would differ from the live tree for good. It outlasts the fence of a writer that is gone.
const copyFlush = 2 * wire.FenceAfter

// CreateSnapshot takes a snapshot of a directory, or of the one whose .snap is
// given. It holds all that this client wrote before.
func (c *Client) CreateSnapshot(ctx context.Context, dir Node, name string, options SnapshotOptions) (Snapshot, error) {
	if errno := realm.CheckSnapshotName([]byte(name)); errno != 0 {
		return Snapshot{}, errno
	}
	c.committer.AwaitFinished(ctx)
	if options.Origin != 0 && !options.Reserves {
		options.Flush = max(options.Flush, copyFlush)
	}
	snapshot := &pb.Snapshot{Dir: dir.Ino, Name: []byte(name), Created: time.Now().UnixNano(), Uid: options.UID, Origin: options.Origin, Reserves: options.Reserves}
	reply, err := c.withTicket(AsUser(ctx, options.UID), dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		// Each repeat asks for the whole time, since those before may have reached no writer. A leader keeps its first deadline.
		return ask(ctx, c, wire.CreateSnapshot, realm.Timeline,
			&pb.CreateSnapshotRequest{Ticket: ticket, Snapshot: snapshot, FlushNanoseconds: int64(options.Flush), Replaces: options.Replaces, Draft: options.Draft})
	})
	if err != nil {
		return Snapshot{}, err
	}
	return describe(reply.Snapshot, dir.Ino), nil
}

// DeleteSnapshot deletes one of a directory's own snapshots. One that is held gives EPERM.
// It takes a supervisor's credential, unless the snapshot reserves its directory.
func (c *Client) DeleteSnapshot(ctx context.Context, dir Node, name string) error {
	return c.deleteSnapshot(ctx, dir, name, nil)
}

func (c *Client) deleteSnapshot(ctx context.Context, dir Node, name string, expected *pb.Whereabouts) error {
	if errno := realm.CheckSnapshotName([]byte(name)); errno != 0 {
		if _, err := c.findSnapshot(ctx, dir, name); err != nil {
			return err
		}
		return syscall.EPERM // It is an ancestor's.
	}
	c.mu.Lock()
	token := c.tree.Cache().SurrenderSnapshotName(dir.Ino, name)
	c.mu.Unlock()
	reply, err := c.withTicket(ctx, dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		request := &pb.DeleteSnapshotRequest{
			Ticket: ticket, Dir: dir.Ino, Name: []byte(name), Sequence: expectedSequence(ctx), Surrendered: token, Whereabouts: expected,
		}
		reply, err := ask(ctx, c, wire.DeleteSnapshot, realm.Timeline, request)
		if errors.Is(err, syscall.EACCES) { // A client does not know its role. The first refusal says best what that lacks.
			if reply, err := ask(ctx, c, wire.DeleteMarker, realm.Timeline, request); err == nil || errors.Is(err, syscall.ENOENT) {
				return reply, err
			}
		}
		return reply, err
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.Cache().DropSnapshot(reply.GetSnapshot().GetSequence())
	return err
}

// withTicket sends a request to the timeline, to be carried out exactly once, when the log
// before it is committed. Its caller waits, so what is logged meanwhile may fall on either side.
func (c *Client) withTicket(
	ctx context.Context, dir Node, send func(context.Context, *pb.Ticket) (*pb.SnapshotReply, error),
) (*pb.SnapshotReply, error) {
	dir.SnapDir, dir.ByTime = false, false
	if err := c.checkLive(dir); err != nil {
		return nil, err
	} else if !dir.IsDir() {
		return nil, syscall.ENOTDIR
	} else if err := c.checkTag(ctx, dir); err != nil {
		return nil, err
	}
	return c.committer.WithTicket(ctx, callerOf(ctx), dir.Ino, func(ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		ticket.User, _ = ctx.Value(userKey{}).(*uint32)
		return send(ctx, ticket)
	})
}

// Snapshots returns the snapshots that hold a live directory, oldest first: its
// own, and those of its present and past ancestors.
func (c *Client) Snapshots(ctx context.Context, dir Node) ([]Snapshot, error) {
	return c.snapshotsNamed(ctx, dir, "")
}

// SnapshotsAfter returns a page of Snapshots, which begins after a sequence, and reports whether more
// follow. It may return fewer than the limit.
func (c *Client) SnapshotsAfter(ctx context.Context, dir Node, after uint64, limit int) (page []Snapshot, more bool, err error) {
	return c.askSnapshots(ctx, dir, &pb.SnapshotsRequest{After: after, Limit: uint32(limit)})
}

// OwnSnapshotsAfter is SnapshotsAfter for those that were taken of the directory itself.
func (c *Client) OwnSnapshotsAfter(ctx context.Context, dir Node, after uint64, limit int) (page []Snapshot, more bool, err error) {
	return c.askSnapshots(ctx, dir, &pb.SnapshotsRequest{Own: true, After: after, Limit: uint32(limit)})
}

// SnapshotBySequence returns a snapshot if it holds a live directory, and otherwise gives ENOENT.
func (c *Client) SnapshotBySequence(ctx context.Context, dir Node, sequence uint64) (Snapshot, error) {
	if draft, found := c.ownDraft(dir, sequence); found {
		return draft, nil
	}
	found, _, err := c.askSnapshots(ctx, dir, &pb.SnapshotsRequest{Sequence: sequence, Limit: 1})
	if len(found) == 0 || found[0].Sequence != sequence {
		return Snapshot{}, cmp.Or[error](err, syscall.ENOENT)
	}
	return found[0], nil
}

// snapshotsNamed returns all that hold a directory if the name is empty.
func (c *Client) snapshotsNamed(ctx context.Context, dir Node, name string) (all []Snapshot, _ error) {
	newest := map[string]uint64{}
	for request := (&pb.SnapshotsRequest{Name: []byte(name)}); ; {
		page, more, err := c.askSnapshots(ctx, dir, request)
		if err != nil {
			return nil, err
		}
		for _, s := range page {
			all, newest[s.Name], request.After = append(all, s), s.Sequence, s.Sequence
		}
		if !more { // A name may have been used again between two pages.
			return slices.DeleteFunc(all, func(s Snapshot) bool { return s.Sequence != newest[s.Name] }), nil
		}
	}
}

// askSnapshots gives the request its header and its directory.
func (c *Client) askSnapshots(ctx context.Context, dir Node, request *pb.SnapshotsRequest) (page []Snapshot, more bool, _ error) {
	if !dir.IsDir() {
		return nil, false, syscall.ENOTDIR
	}
	if dir.Snapshot != 0 {
		return nil, false, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	reply, q, err := inquireLocked(ctx, c, wire.Snapshots, dir, false, func(h *pb.Header) *pb.SnapshotsRequest {
		whole := proto.CloneOf(request)
		whole.Header, whole.Dir, whole.DirTag = h, dir.Ino, dir.Tag
		return whole
	})
	if err != nil {
		return nil, false, err
	}
	c.committer.FinishQueryLocked(q)
	for _, snapshot := range reply.Snapshots {
		page = append(page, describe(snapshot, dir.Ino))
	}
	return page, reply.More, nil
}

// ownName returns what a snapshot is called in the directory on which it was taken.
func ownName(name string) string {
	last := strings.LastIndexByte(name, '_')
	if last > 0 && name[0] == '_' {
		return name[1:last]
	}
	return name
}

// findSnapshot returns what a name in a directory's .snap stands for.
func (c *Client) findSnapshot(ctx context.Context, dir Node, name string) (Snapshot, error) {
	if draft, found := c.ownDraft(dir, draftNamed(name)); found {
		return draft, nil
	}
	own := ownName(name)
	if realm.CheckSnapshotName([]byte(own)) != 0 {
		return Snapshot{}, syscall.ENOENT
	}
	snapshots, err := c.snapshotsNamed(ctx, dir, own)
	if err != nil {
		return Snapshot{}, err
	}
	if i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name == name }); i >= 0 {
		return snapshots[i], nil
	}
	return Snapshot{}, syscall.ENOENT
}

// SnapshotAt returns the sequence of the snapshot that has a name in a .snap, and the directory on
// which it was taken. A client that keeps passing one name asks the timeline to promise that the
// snapshot stays, and then asks no shard (R17).
func (c *Client) SnapshotAt(ctx context.Context, at Place) (sequence, dir uint64, err error) {
	if at.Dir.ByTime {
		return c.snapshotByTime(ctx, at)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cache := c.tree.Cache()
	known := cache.SnapshotName(at.Dir.Ino, at.Name)
	if known != nil && at.Dir.Tag != 0 && at.Dir.Tag != known.DirTag {
		known = nil
	}
	if known != nil && !c.TrustsClocks() {
		if c.isUnchanged(ctx, at.Dir, known) {
			return known.Sequence, known.Dir, nil
		}
	} else if known != nil {
		now := time.Now()
		promised, ask := cache.UseSnapshotName(known, now)
		if ask {
			c.conn.Go(func() { c.confirmSnapshot(known, now) })
		}
		if promised {
			return known.Sequence, known.Dir, nil
		}
	}
	c.mu.Unlock()
	position := c.conn.Position()
	snapshot, err := c.findSnapshot(ctx, at.Dir, at.Name)
	c.mu.Lock()
	if err == nil {
		cache.NoteSnapshotName(at.Dir.Ino, at.Name, metacache.SnapshotName{
			Sequence: snapshot.Sequence, Dir: snapshot.Dir, Own: ownName(at.Name), DirTag: at.Dir.Tag, Position: position,
		})
	}
	return snapshot.Sequence, snapshot.Dir, err
}

// isUnchanged reports whether a name in a .snap still stands for the same. Only events of the timeline
// change such a name, and each answer of the directory's shard says which event it has reached (R3).
func (c *Client) isUnchanged(ctx context.Context, dir Node, name *metacache.SnapshotName) bool {
	if name.Position != c.conn.Position() {
		return false
	}
	isThere, _ := c.tree.ConfirmDir(ctx, dir.id()) // The caller asks the shard, and meets any error itself.
	return isThere && name.Position == c.conn.Position()
}

// confirmSnapshot takes Client.mu. If it fails, lookups go on asking the shard.
func (c *Client) confirmSnapshot(name *metacache.SnapshotName, began time.Time) {
	ctx, cancel := context.WithTimeout(c.ctx, wire.ClientTerm)
	defer cancel()
	reply, _ := ask(ctx, c, wire.ConfirmSnapshot, realm.Timeline,
		&pb.ConfirmSnapshotRequest{Sequence: name.Sequence, Dir: name.Dir, Name: []byte(name.Own), Token: name.Token})
	c.mu.Lock()
	defer c.mu.Unlock()
	if reply.GetPromised() {
		name.Promised(began)
	}
}

func (c *Client) lookupSnapshot(ctx context.Context, at Place) (attr Attr, err error) {
	snapshot, err := c.EntryAt(ctx, at)
	if err != nil {
		return Attr{}, err
	}
	return c.statSnapshot(ctx, Node{Snapshot: snapshot.Sequence, Ino: cmp.Or(snapshot.Forerunner, at.Dir.Ino)})
}

func (c *Client) statSnapshot(ctx context.Context, top Node) (attr Attr, err error) {
	err = c.inspect(ctx, top, Recent, func(n *inode) { attr = c.attr(n) })
	if errors.Is(err, syscall.ESTALE) {
		err = syscall.ENOENT // It has just been deleted.
	}
	return attr, err
}

// listSnapshots returns all that are left unless it is given a limit. They come from the shard by
// age, so each page by name costs the whole list.
func (c *Client) listSnapshots(ctx context.Context, dir Node, after string, limit int) (Page, error) {
	snapshots, err := c.snapshotsIn(ctx, dir)
	if err != nil {
		return Page{}, err
	}
	page := Page{}
	for _, s := range snapshots {
		if s.Name > after {
			page.Entries = append(page.Entries, Entry{Name: s.Name, Node: Node{Snapshot: s.Sequence, Ino: dir.Ino}, Type: syscall.S_IFDIR})
		}
	}
	slices.SortFunc(page.Entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	if page.More = limit > 0 && len(page.Entries) > limit; page.More {
		page.Entries = page.Entries[:limit]
	}
	page.Dir, err = c.Stat(ctx, dir, Recent)
	page.Parent = page.Dir.Node.Live()
	return page, err
}
