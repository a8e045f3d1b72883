package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Successor is a client that has been made from another's State (handover.go). It has done nothing in the session yet,
// so the other client could still go on. Until Resume it must be given no call that needs a server.
type Successor struct {
	Client *Client
	Files  map[uint64]*File
	Tasks  []*Task
	state  *State
}

// Restore is Connect for the session of a frozen client.
func Restore(ctx context.Context, config Config, state *State) (*Successor, error) {
	r := &Successor{state: state, Files: map[uint64]*File{}}
	config.Cluster = state.Cluster
	config.Metas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Metas, state.Metas)))) // The first ones may have been replaced.
	_, err := connect(ctx, config, beginning{state.Identity, diskcache.Reopen}, func(c *Client) error {
		r.Client = c
		return r.restore()
	})
	return r, err
}

func (r *Successor) restore() error {
	c, state := r.Client, r.state
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conn.Heard(state.Position)
	c.conn.SetEra(state.Era) // If a later one has begun, the next heartbeat ends the session.
	c.tree.ResumeAt(state.Tick, state.Era)
	shards := map[realm.Shard]save.ShardState{}
	for shard, saved := range state.Shards {
		shards[shard] = save.ShardState(saved)
	}
	c.committer.RestoreLocked(save.State{
		SessionsLost: state.SessionsLost, Losses: state.Losses, Resets: state.Resets, Limited: state.Limited,
		Session: save.SessionState(state.Session), Shards: shards,
	})
	err := c.conn.RestorePoints(state.Points)
	c.pins.number, c.pins.holder = state.PinRequests, c.committer.SessionLocked()
	for sequence, dir := range state.Pins {
		c.pins.bySequence[sequence] = &heldPin{dir: dir, lastUsed: time.Now()}
		c.editions.Expect(sequence)
	}
	for _, saved := range state.Tasks {
		r.Tasks = append(r.Tasks, save.RestoreTask(save.TaskState(saved)))
	}
	for number, saved := range state.Files {
		r.Files[number] = r.restoreFile(saved)
	}
	for node, saved := range state.Inodes {
		err = errors.Join(err, c.committer.RestoreInodeLocked(node.id(), save.InodeState(saved)))
	}
	for _, f := range r.Files {
		f.node = nodeOf(f.inode) // It has its record only now.
	}
	return err
}

func (r *Successor) restoreFile(saved fileState) *File {
	return r.Client.newFile(r.Client.committer.RestoreFileLocked(saved.Node.id(), save.FileState{
		Writable: saved.Writable, Mappable: saved.Mappable, Synchronous: saved.Synchronous,
		OpenedAt: saved.OpenedAt, Opened: saved.Opened, SessionsLost: saved.SessionsLost, Users: r.Origin(saved.Users),
		Heard: saved.Heard, IsMapper: saved.IsMapper, Process: saved.Process, Writes: saved.Writes, Receiving: saved.Receiving,
		WrittenBackAt: saved.WrittenBackAt, Locks: saved.Locks, Editing: saved.Editing,
	}), OpenOptions{})
}

// Origin undoes Frozen.SaveOrigin.
func (r *Successor) Origin(saved OriginState) Origin {
	origin := Origin{Outside: saved.Outside, Unknown: saved.Unknown}
	for _, number := range saved.Tasks {
		origin.Tasks = append(origin.Tasks, r.Tasks[number])
	}
	return origin
}

// KeepPin takes the place of the other client's call of Pin. It does nothing for a snapshot that is no pin of the session.
func (r *Successor) KeepPin(sequence uint64) (release func()) {
	c := r.Client
	c.mu.Lock()
	defer c.mu.Unlock()
	if pin := c.pins.bySequence[sequence]; pin != nil {
		return c.addPinUserLocked(pin)
	}
	return func() {}
}

// Check asks whether the servers would let this client use the session, with its credential.
func (r *Successor) Check(ctx context.Context) error {
	saved := r.state.Session
	if _, err := ask(ctx, r.Client, wire.Heartbeat, realm.Timeline, &pb.HeartbeatRequest{Session: uint64(saved.ID), Pass: saved.Pass}); err != nil {
		return fmt.Errorf("using the session: %w", err)
	}
	return nil
}

// Tag returns the whole Nodes for live ones that a release without Node.Tag has saved. It asks the shards, but does nothing in the session.
func (r *Successor) Tag(ctx context.Context, nodes []Node) ([]Node, error) {
	const atOnce = 64
	c, whole := r.Client, make([]Node, len(nodes))
	stats, ctx := errgroup.WithContext(ctx)
	stats.SetLimit(atOnce)
	for i, node := range nodes {
		if whole[i] = c.lastKnown(node); whole[i].Tag != goneTag { // It is open.
			continue
		}
		stats.Go(func() error {
			reply, err := ask(ctx, c, wire.Stat, node.shard(), &pb.StatRequest{Header: c.conn.Header(node.shard()), Ino: node.Ino})
			isGone := errors.Is(err, syscall.ESTALE)
			if isGone && !c.HasSubtrees() { // Otherwise it may come back.
				return nil
			}
			if whole[i].Tag = reply.GetInode().GetTag(); isGone {
				return nil
			}
			return err
		})
	}
	return whole, stats.Wait()
}

// Resume goes on with the session. The other client must never do anything again.
// The returned channel is closed once the timeline lists the session with this program, or the session has ended.
func (r *Successor) Resume() (listed <-chan struct{}) {
	c := r.Client
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pins.tending = c.conn.Go(c.tendPins)
	return c.committer.ResumeLocked(r.state.Session.Log, handlesOf(r.Files))
}
