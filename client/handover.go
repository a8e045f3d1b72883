package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// A client can hand its session over to another program, as 'realmfs remount' needs. It first commits its log and gives up its
// write leases, except those under which pages are lent. What is left is its open files, locks and pins,
// and the numbers by which the servers know repeats. No cache goes along.

// State is all that Restore needs. It is a secret, and a part of the format of a mount's hand-over.
type State struct {
	Cluster                      uint64
	Metas                        []string
	Identity                     transport.Identity
	Position, Era, Tick          uint64
	SessionsLost, Losses, Resets uint64
	Limited                      bool
	Session                      sessionState
	Shards                       map[realm.Shard]shardState
	Points                       map[realm.Shard][]byte // Each is a pb.LogPoint.
	Pins                         map[uint64]uint64      // The directory of each sequence.
	PinRequests                  uint64
	Inodes                       map[Node]inodeState
	Files                        map[uint64]fileState // By the caller's numbers.
	Tasks                        []taskState
}

type sessionState struct {
	ID                           realm.Session
	Pass                         []byte
	ReadOnly                     bool
	AliveAt                      time.Time
	Nonce, NextClaim, LastTicket uint64
	Log                          writelog.State
	Stores                       stores.State
}

// shardState names the leader's record of the session's read leases, without which no report of open files would count.
type shardState struct{ Term, Serial, Heard, Voided uint64 }

type inodeState struct {
	Committed             tree.InodeState
	Overtaken, Mark       uint64
	Unfinished, Contended bool
	Lent                  bool // The kernel may have pages of it, and the session its lease.
}

type fileState struct {
	Node                            Node
	Writable, Mappable, Synchronous bool
	OpenedAt, Opened, SessionsLost  uint64
	Users                           OriginState
	Heard, IsMapper                 bool
	Process                         uint32
	Writes, WrittenBackAt           uint64
	Receiving                       []Reservation
	Locks                           []Lock // Without their kinds, which only the shard needs.
}

type taskState struct{ Failed, Barred, Ended bool }

// OriginState is an Origin whose tasks have the numbers from Frozen.SaveTask.
type OriginState struct {
	Tasks            []int
	Outside, Unknown bool
}

// ErrBusy says that a client cannot be frozen yet, and is working towards that.
var ErrBusy = errors.New("changes are still on their way to the servers")

// errDiskBusy is an ErrBusy with another cause.
type errDiskBusy struct{}

func (errDiskBusy) Error() string { return "the disk of its cache does not answer" }
func (errDiskBusy) Unwrap() error { return ErrBusy }

// Frozen is a client that does nothing until Thaw. All its methods, and those of its files, wait meanwhile.
type Frozen struct {
	State  State
	client *Client
	tasks  map[*Task]int
}

// MayFreeze returns what will keep Freeze from succeeding until somebody acts, or nil.
func (c *Client) MayFreeze(files map[uint64]*File) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mayFreezeLocked(files)
}

func (c *Client) mayFreezeLocked(files map[uint64]*File) error {
	switch {
	case c.closed:
		return errClosed
	case c.barred != nil:
		return c.barred
	case c.stuckLocked():
		return errors.New("it refuses changes after a loss, which 'realmfs clients list' describes")
	}
	for _, f := range files {
		if f.lost != nil || f.lostMappedWritesLocked(true) != nil {
			return fmt.Errorf("%q has lost writes or locks, and is still open", c.lastPathLocked(f.inode))
		}
	}
	return nil
}

// Freeze takes all the open files, under numbers of the caller's. The caller must have stopped making changes, and repeats it after ErrBusy.
// If the next program does not know of lent pages, they are all reclaimed.
func (c *Client) Freeze(files map[uint64]*File, knowsLentPages bool) (*Frozen, error) {
	c.mu.Lock()
	err := c.mayFreezeLocked(files)
	if err == nil && !c.drainLocked(len(files), knowsLentPages) {
		err = ErrBusy
	} else if err == nil && !c.disk.TryPause() {
		err = errDiskBusy{}
	}
	if err != nil {
		c.mu.Unlock()
		return nil, err
	}
	frozen := &Frozen{State: c.saveLocked(), client: c, tasks: map[*Task]int{}}
	for number, f := range files {
		frozen.saveFile(number, f)
	}
	return frozen, nil
}

// Thaw lets the client go on. Its state must not be resumed afterwards.
func (z *Frozen) Thaw() {
	z.client.disk.Resume()
	z.client.mu.Unlock()
}

// drainLocked starts to commit all and to give up the write leases. It reports whether nothing is left.
func (c *Client) drainLocked(handles int, keepsPages bool) (isIdle bool) {
	s, p := c.session, &c.pins
	isIdle = true
	for n := range c.tree.All() {
		staysLent := keepsPages && n.staysLent()
		if n.lease.state == held && !staysLent {
			n.lease.yield = true
			c.reviewLocked(n)
		}
		isIdle = isIdle && (n.lease.state == unleased || staysLent) && n.marking == nil && n.abandoning == 0
		handles -= n.handles // One that the caller has not listed is being closed.
	}
	return s.log.Drain() && isIdle && handles == 0 && !s.ended && !s.credit.asking && c.resetsSaid == c.resets &&
		len(s.claims)+len(s.tickets)+len(s.finished)+len(c.staging) == 0 &&
		!p.sending && !p.untold && (p.holder == s || len(p.bySequence) == 0)
}

func (c *Client) saveLocked() State {
	s := c.session
	state := State{
		Cluster: c.router.Node.Cluster(), Position: c.position.Load(), Era: c.era.Load(), Tick: c.tree.Stamp().Tick,
		Identity: c.sockets.Identity(), SessionsLost: c.counters.SessionsLost, Losses: c.losses, Resets: c.resets, Limited: c.limited.Load(),
		Session: sessionState{
			ID: s.id, Pass: s.pass, ReadOnly: s.readOnly, AliveAt: time.Now().Add(-time.Since(s.aliveAt)),
			Nonce: s.nonce, NextClaim: s.nextClaim, LastTicket: s.lastTicket, Log: s.log.Save(), Stores: s.credit.reservation.Save(),
		},
		Shards: map[realm.Shard]shardState{}, Points: map[realm.Shard][]byte{}, Pins: map[uint64]uint64{}, PinRequests: c.pins.number,
		Inodes: map[Node]inodeState{}, Files: map[uint64]fileState{},
	}
	state.Metas = roster.Addresses(roster.CrewOf(c.router.Cluster(), realm.Timeline))
	for shard, interest := range c.interests {
		claim := c.tree.Claim(shard, 0)
		state.Shards[shard] = shardState{claim.Term, claim.Serial, claim.Heard, interest.voided}
	}
	for sequence, pin := range c.pins.bySequence {
		state.Pins[sequence] = pin.dir
	}
	c.witness.mu.Lock()
	defer c.witness.mu.Unlock()
	for shard, point := range c.witness.points {
		if point != nil {
			state.Points[shard], _ = proto.Marshal(point) // It has been through the wire.
		}
	}
	return state
}

func (z *Frozen) saveFile(number uint64, f *File) {
	n := f.inode
	saved := fileState{
		Node: n.node, Writable: f.writable, Mappable: f.mappable, Synchronous: f.synchronous,
		OpenedAt: f.openedAt, Opened: f.opened, SessionsLost: f.sessionsLost, Users: z.SaveOrigin(f.users),
		Heard: f.heard, IsMapper: slices.Contains(n.mappers, f), Process: f.process, Writes: f.writes, Receiving: f.receiving,
		WrittenBackAt: f.writtenBackAt,
	}
	for _, r := range n.locks.held {
		if r.file == f {
			saved.Locks = append(saved.Locks, Lock{Start: r.start, End: r.end, Flock: r.owner.flock, Owner: r.owner.number})
		}
	}
	z.State.Files[number] = saved
	z.State.Inodes[n.node] = inodeState{n.Save(), n.overtaken, n.mark, n.unfinished, n.contended, n.lent.any}
}

// SaveTask adds a task to the state, unless it is there, and returns its number.
func (z *Frozen) SaveTask(t *Task) int {
	if _, found := z.tasks[t]; !found {
		z.tasks[t], z.State.Tasks = len(z.State.Tasks), append(z.State.Tasks, taskState{t.Failed(), t.barred.Load(), t.Ended()})
	}
	return z.tasks[t]
}

// SaveOrigin calls SaveTask for each of an origin's.
func (z *Frozen) SaveOrigin(o Origin) OriginState {
	saved := OriginState{Outside: o.Outside, Unknown: o.Unknown}
	for _, t := range o.Tasks {
		saved.Tasks = append(saved.Tasks, z.SaveTask(t))
	}
	return saved
}

// MirrorState is that of a Mirror. It holds only for a file that is open in the same State.
type MirrorState struct{ Losses, Era, Generation, Edit uint64 }

// Save returns nil for a copy of unknown age.
func (m *Mirror) Save() *MirrorState {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.known {
		return nil
	}
	return &MirrorState{m.version.losses, m.version.era, m.version.generation, m.version.edit}
}

// Restore undoes Save.
func (m *Mirror) Restore(s *MirrorState) {
	if s != nil {
		m.Renew(Attr{version: version{s.Losses, s.Era, s.Generation, s.Edit}})
	}
}
