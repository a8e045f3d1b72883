package save

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/site"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/activity"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	errLost    = fmt.Errorf("accepted writes were lost with their session: %w", syscall.EIO)
	errFenced  = fmt.Errorf("the file was opened for writing in a session that has ended: %w", syscall.EIO)
	errUnknown = fmt.Errorf("the session ended before the outcome was known: %w", syscall.EIO)
	errLocks   = fmt.Errorf("advisory locks were lost with their session: %w", syscall.EIO)
	errGivenUp = fmt.Errorf("the write needs bytes that are lost, so truncate the file first: %w", syscall.EIO)
	errStuck   = fmt.Errorf("changes are refused after a loss, which 'realmfs clients' describes: %w", syscall.EIO)
	// ErrAgain never reaches a program: the session ended with nothing lost, and
	// before the operation was sent, so it can run in the next.
	ErrAgain = errors.New("try again in the next session")
)

// Config has what the write path needs of the client's options.
type Config struct {
	Host         string                            // For the stamps of files.
	Name         string                            // Shown in the list of sessions.
	DirtyBytes   int64                             // For writes that are not committed yet.
	Site         *site.Caches                      // Heartbeats bring the key by which their answers are checked,
	UsesSite     bool                              // and say whether there are any.
	OnSession    func(session uint64, pass []byte) // Nil, or told of each new session before that is used. No lock is held.
	TrustsClocks bool                              // The client's read leases have terms.
	Log          *slog.Logger
}

// Committer is one client's write path. It outlives its sessions.
type Committer struct {
	config  Config
	conn    *conn.Conn
	stores  *stores.Pool
	poke    chan struct{} // Asks for a heartbeat now.
	staging chan struct{} // One token for each object that is being staged.

	limited atomic.Bool // The cluster has had a quota.
	// splitWrites is how many the session's log has, so that Returned need not take mu. It changes under mu.
	splitWrites atomic.Int64

	// mu guards the fields below, every Session with its log, every Inode and every File. See the package's comment.
	mu        sync.Mutex
	closed    bool
	session   *Session  // Nil only before the first has begun. It may have ended.
	barred    error     // Why no session can follow it: the credential has lapsed.
	beatAt    time.Time // When the last heartbeat that is over, answered or not, began.
	beatDue   time.Time // When the heartbeat after the last answered one was due.
	amongMany bool      // The cluster has so many sessions that they space out their heartbeats.
	heldName  []byte    // See pb.HeartbeatReply.
	saves     []byte    // For the next heartbeat.
	meter     *activity.Meter
	counters  Counters
	changed   conn.Signal        // The session, or the room in its log, has changed.
	answered  [wire.Lanes]uint64 // The tick of the latest answer to a commit in each lane.
	waiters   waiters
	slabs     slabs

	space      Space
	spaceKnown conn.Signal // A heartbeat has set space.
	allowance  uint64      // From the last heartbeat, for the next session.
	freeShare  uint64      // The free space, divided among all sessions.

	writeBackMappings func(context.Context)          // See OnFlush.
	dropPages         func(context.Context, tree.ID) // See OnReclaim.
	isFrame, counts   func(name string) bool         // See KnowFrames. They may be nil.
	rolledBack        func(*Inode)                   // See OnRolledBack.

	writers     map[*File]bool    // The handles that are open for writing in this session.
	holdUps     map[*File]*holdUp // What keeps the client stuck.
	lostLocks   lostLocks
	lateLoss    lateLoss
	lostSession *Session // The latest that was lost, under which a stuck client is listed.
	losses      uint64   // See Losses.
	resets      uint64   // How many it has carried out.
	resetsSaid  uint64   // How many of those the timeline has heard of.

	tree      *tree.Tree[*Inode]
	interests map[realm.Shard]*interest
}

// New returns a Committer that has no session yet. The tree must make its inodes with NewInode, and run under Mutex.
func New(config Config, servers *conn.Conn, pool *stores.Pool, inodes *tree.Tree[*Inode]) *Committer {
	c := &Committer{
		config: config, conn: servers, stores: pool, tree: inodes,
		meter: activity.NewMeter(time.Now()), poke: make(chan struct{}, 1), staging: make(chan struct{}, maxStaging),
		writers: map[*File]bool{}, holdUps: map[*File]*holdUp{}, interests: map[realm.Shard]*interest{},
	}
	pool.GivenUp, pool.Unreachable = c.isGivenUp, c.tellUnreachable
	return c
}

// Mutex returns the lock that the tree and all exported methods whose names end in Locked need.
func (c *Committer) Mutex() *sync.Mutex { return &c.mu }

// await gives up Committer.mu while it waits for an event.
func (c *Committer) await(ctx context.Context, event <-chan struct{}) error {
	return c.conn.Await(ctx, &c.mu, event)
}

// IsClosedLocked reports whether Close has been called.
func (c *Committer) IsClosedLocked() bool { return c.closed }

// Close commits the log for as long as the context flushing lasts, and then ends the session, unless ctx has ended.
// Only the first call does anything.
func (c *Committer) Close(ctx, flushing context.Context) (isFirst bool, _ error) {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return false, nil
	}
	c.closed = true
	c.changed.Raise()
	c.leaveUnfinishedLocked()
	c.session.log.EndSplitWrites()
	err := conn.Interrupted(ctx)
	if err == nil {
		err = c.BarrierLocked(flushing)
	}
	err = c.lateLoss.tellSync(err)
	s := c.session
	s.awaitClosesLocked(flushing)
	giveBack := s.giveBack()
	s.giveBackRoomLocked()
	s.abandonLocked()
	c.mu.Unlock()

	if ctx.Err() == nil {
		giveBack(flushing)
		_, ending := wire.EndSession.Ask(ctx, c.conn.Router, realm.Timeline, &pb.EndSessionRequest{Session: uint64(s.id), Pass: s.pass})
		if ending != nil && !wire.Is(ending, pb.Failure_FENCED) {
			err = errors.Join(err, fmt.Errorf("ending the session: %w", ending))
		}
	}
	return true, err
}

// Sync is Commit, and also reports the loss of what an interrupted File.Close had left in the log.
func (c *Committer) Sync(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lateLoss.tellSync(c.commitLocked(ctx))
}

// Commit returns once everything that is in the log has been committed.
func (c *Committer) Commit(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.commitLocked(ctx)
}

func (c *Committer) commitLocked(ctx context.Context) error {
	if c.closed {
		return conn.ErrClosed
	}
	return c.BarrierLocked(ctx)
}

// Counters are the write path's share of client.Counters, which describes them.
type Counters struct {
	Commits, Steps, CrossShardSteps, Restaged uint64
	MetaReads, Recalls, ContextPushes         uint64
	LastPushUnixNano                          int64
	SessionsLost                              uint64
	DirtyBytes                                int64
	Stuck                                     bool
}

// CountersLocked returns the present counts.
func (c *Committer) CountersLocked() Counters {
	counters := c.counters
	counters.DirtyBytes, counters.Stuck = c.session.log.DirtyBytes(), c.IsStuckLocked()
	return counters
}
