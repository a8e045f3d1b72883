package client

import (
	"errors"

	"github.com/realmfs/realmfs/client/internal/save"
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

type (
	sessionState save.SessionState
	shardState   save.ShardState
	inodeState   save.InodeState
	taskState    save.TaskState
)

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
	Editing                         save.EditingState
}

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
	return c.committer.MayFreezeLocked(handlesOf(files))
}

func handlesOf(files map[uint64]*File) (handles []*handle) {
	for _, f := range files {
		handles = append(handles, f.handle)
	}
	return handles
}

// Freeze takes all the open files, under numbers of the caller's. The caller must have stopped making changes, and repeats it after ErrBusy.
func (c *Client) Freeze(files map[uint64]*File) (*Frozen, error) {
	c.mu.Lock()
	err := c.pauseLocked(files)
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

// pauseLocked drains the write path. If nothing is left to do, it stops the disk cache.
func (c *Client) pauseLocked(files map[uint64]*File) error {
	if err := c.committer.MayFreezeLocked(handlesOf(files)); err != nil {
		return err
	}
	isDrained := c.committer.DrainLocked(len(files))
	if !isDrained || !c.pins.areSettledIn(c.committer.SessionLocked()) {
		return ErrBusy
	}
	isPaused := c.disk.TryPause()
	if !isPaused {
		return errDiskBusy{}
	}
	return nil
}

// Thaw lets the client go on. Its state must not be resumed afterwards.
func (z *Frozen) Thaw() {
	z.client.disk.Resume()
	z.client.mu.Unlock()
}

func (c *Client) saveLocked() State {
	saved := c.committer.SaveLocked()
	state := State{
		Cluster: c.router.Node.Cluster(), Position: c.conn.Position(), Era: c.conn.Era(), Tick: c.tree.Stamp().Tick,
		Identity: c.sockets.Identity(), SessionsLost: saved.SessionsLost, Losses: saved.Losses, Resets: saved.Resets, Limited: saved.Limited,
		Session: sessionState(saved.Session),
		Shards:  map[realm.Shard]shardState{}, Points: c.conn.SavePoints(), Pins: map[uint64]uint64{}, PinRequests: c.pins.number,
		Inodes: map[Node]inodeState{}, Files: map[uint64]fileState{},
	}
	state.Metas = roster.Addresses(roster.CrewOf(c.router.Cluster(), realm.Timeline))
	for shard, claim := range saved.Shards {
		state.Shards[shard] = shardState(claim)
	}
	for sequence, pin := range c.pins.bySequence {
		state.Pins[sequence] = pin.dir
	}
	return state
}

func (z *Frozen) saveFile(number uint64, f *File) {
	saved, file := z.client.committer.SaveFileLocked(f.handle)
	z.State.Files[number] = fileState{
		Node: f.Node(), Writable: saved.Writable, Mappable: saved.Mappable, Synchronous: saved.Synchronous,
		OpenedAt: saved.OpenedAt, Opened: saved.Opened, SessionsLost: saved.SessionsLost, Users: z.SaveOrigin(saved.Users),
		Heard: saved.Heard, IsMapper: saved.IsMapper, Process: saved.Process, Writes: saved.Writes, Receiving: saved.Receiving,
		WrittenBackAt: saved.WrittenBackAt, Locks: saved.Locks, Editing: saved.Editing,
	}
	z.State.Inodes[f.Node()] = inodeState(file)
}

// SaveTask adds a task to the state, unless it is there, and returns its number.
func (z *Frozen) SaveTask(t *Task) int {
	if _, found := z.tasks[t]; !found {
		z.tasks[t], z.State.Tasks = len(z.State.Tasks), append(z.State.Tasks, taskState(save.StateOfTask(t)))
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
