package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// OpenOptions say how to open a file.
type OpenOptions struct {
	// Flags are those of package os: the access mode, O_CREATE, O_EXCL, O_TRUNC
	// and O_SYNC. Appending is a property of each write.
	Flags int
	// Mode, UID and GID are for a new file.
	Mode, UID, GID uint32
	// Umask is taken from the mode, unless the directory has a default ACL.
	Umask uint32
	// Check, if set, sees an existing file before anything is changed, and can
	// refuse it.
	Check func(*File, Attr) error
	// Caller is set by a mount, and names the calling thread as Write.Caller does.
	Caller *uint64
	// NoReadAhead keeps the handle from fetching the objects that follow those which it reads.
	NoReadAhead bool

	origin    Origin
	receiving []Reservation
}

func (o OpenOptions) has(flags int) bool { return o.Flags&flags != 0 }

func (o OpenOptions) changes() bool { return o.has(os.O_WRONLY | os.O_RDWR | os.O_TRUNC) }

// File is an open regular file. It stays readable after its last link has gone.
type File struct {
	client      *Client
	inode       *inode
	writable    bool
	mappable    bool   // It is open for reading and writing, as a shared mapping that is stored to needs.
	openedAt    uint64 // A tick.
	synchronous bool
	created     bool
	receiving   []Reservation // See Receiving.
	opened      uint64        // The position that the client had heard of.
	// sessionsLost is how many the client had lost by then. See fencedLocked.
	sessionsLost uint64

	// Guarded by Client.mu.
	users           Origin // Who has opened it, or has taken locks through it.
	authors         Origin // Who has made its changes that are not yet committed.
	closed          bool
	closing         bool              // Its locks are ending.
	released        bool              // It was closed by the kernel, which heeds no error.
	leftInLog       bool              // Its Close was interrupted. See lateLoss.
	heard           bool              // A program knows that it has failed for good.
	process         uint32            // See MappedBy.
	lastLock        Lock              // The latest that has been granted through it.
	writtenBackAt   uint64            // See noteWriteBackLocked.
	lost            error             // Set for good once it has lost a write or a lock.
	restarts        uint64            // Those of its inode, as of its latest change.
	writes, flushed uint64            // How many changes it has logged, and how many are confirmed.
	unconfirmed     int64             // Bytes written since the last confirmation.
	streamSince     time.Time         // When those came to be more than streamBytes.
	toldKernel      time.Time         // When a Flush or a write-back last failed.
	unlocks         []*writelog.Entry // Those that its close has logged.
	editing         editing
	reads           reader.Pattern
	mirror          *Mirror
	waited          time.Duration // In opening and confirming.
}

// Node returns what is open.
func (f *File) Node() Node { return f.inode.node }

// Created reports whether opening made the file.
func (f *File) Created() bool { return f.created }

func (c *Client) newFile(n *inode, options OpenOptions) *File {
	f := &File{
		mappable: options.has(os.O_RDWR), openedAt: c.tree.Stamp().Tick,
		client: c, inode: n, writable: options.has(os.O_WRONLY | os.O_RDWR),
		synchronous: options.has(os.O_SYNC | syscall.O_DSYNC), opened: c.position.Load(),
		sessionsLost: c.counters.SessionsLost, users: options.origin, restarts: n.restarts, receiving: options.receiving,
	}
	f.reads.NoReadAhead = options.NoReadAhead
	f.countReceiver(1)
	if n.handles++; f.writable {
		n.writers++
		c.writers[f] = true
	}
	c.track(n)
	return f
}

// Open opens a regular file by name, and sees its latest close.
func (c *Client) Open(ctx context.Context, at Place, options OpenOptions) (*File, error) {
	if err := checkLookup(at); err != nil {
		return nil, err
	}
	create := options.has(os.O_CREATE)
	c.expectWrites(options)
	if at.Name == realm.SnapDir || at.Dir.SnapDir {
		_, err := c.Lookup(ctx, at)
		if create && errors.Is(err, syscall.ENOENT) {
			return nil, syscall.EROFS
		} else if err != nil {
			return nil, err
		}
		return nil, syscall.EISDIR
	}
	if create && options.has(os.O_EXCL) {
		return c.create(ctx, at, options)
	}
	// A wrong guess costs a call, and most frames are new.
	for exists := !create || c.mayExist(at); ; exists = !exists {
		if exists {
			f, err := c.open(ctx, options, func(want intent) error { return c.lookup(ctx, at, want) })
			if !create || !errors.Is(err, syscall.ENOENT) {
				return f, err
			}
		} else if f, err := c.create(ctx, at, options); !errors.Is(err, syscall.EEXIST) && !c.existsDespite(ctx, at, err) {
			return f, err
		}
	}
}

// isForbidden knows the refusals of a credential, which come before a shard looks whether a name is taken.
func isForbidden(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EACCES)
}

func (c *Client) existsDespite(ctx context.Context, at Place, refusal error) bool {
	if !isForbidden(refusal) {
		return false
	}
	_, err := c.Lookup(ctx, at)
	return err == nil
}

func (c *Client) mayExist(at Place) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, seen := c.tree.Hint(at.key())
	return seen || at.Dir.ReadOnly() || c.stuckLocked()
}

// OpenNode opens a regular file, and sees its latest close.
func (c *Client) OpenNode(ctx context.Context, node Node, options OpenOptions) (*File, error) {
	if node.SnapDir {
		return nil, syscall.EISDIR
	}
	c.expectWrites(options)
	return c.open(ctx, options, func(want intent) error {
		if options.has(os.O_TRUNC) && c.useIfUnleased(node, want.Use) {
			return nil
		}
		return c.stat(ctx, node, want)
	})
}

// useIfUnleased spares a truncating open its read, if the live file was seen recently. The request
// for its write lease, which comes next, brings the latest state. It takes Client.mu.
func (c *Client) useIfUnleased(node Node, use func(*inode)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.tree.Known(node.id())
	if node.Snapshot != 0 || n == nil || !n.IsRecent() || n.lease.state != unleased {
		return false
	}
	use(n)
	return true
}

func (c *Client) open(ctx context.Context, options OpenOptions, find func(intent) error) (*File, error) {
	var f *File
	var attr Attr
	var readOnly, contested bool
	began := time.Now()
	if options.origin, options.receiving = originOf(ctx), receivingOf(ctx); options.changes() {
		// A handle that is opened after a fence must not be counted with the old session.
		c.mu.Lock()
		err := c.awaitVerdictLocked(ctx)
		c.mu.Unlock()
		if err != nil {
			return nil, err
		}
	}
	err := find(intent{Pin: true, Objects: objectmap.PageObjects, Use: func(n *inode) {
		held := options
		if options.has(os.O_TRUNC) {
			held.Flags |= os.O_WRONLY
		}
		contested = c.meetsRivalLocked(n, options)
		f, attr = c.newFile(n, held), c.attr(n)
		if n.Record().LeaseVoid {
			c.reviewLocked(n) // The new handle must not write under a lease that a rollback has voided.
		}
		f.waited, readOnly = time.Since(began), c.session.readOnly
	}})
	if err != nil {
		return nil, err
	}
	if options.Check != nil {
		err = options.Check(f, attr)
	}
	if err == nil {
		err = attr.checkRegular()
	}
	if err == nil && (readOnly || attr.Node.ReadOnly()) && options.changes() {
		err = syscall.EROFS
	}
	if err == nil && contested {
		err = syscall.EBUSY
	}
	if err == nil && options.changes() && options.origin.HasFailed() {
		err = errTaskFailed // A write-back has no caller, so it could not be refused later.
	}
	if err == nil && options.has(os.O_TRUNC) && options.Caller != nil {
		err = f.truncateInTurn(ctx, *options.Caller)
	} else if err == nil && options.has(os.O_TRUNC) {
		err = f.Truncate(ctx, 0)
	}
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		f.heardLocked()
		f.dropLocked()
		return nil, err
	}
	return f, nil
}

// CreateUnnamed makes a file that has no name, as O_TMPFILE does. Link can give it one, in any
// directory. Otherwise it goes when it is closed, or when this client's session ends.
func (c *Client) CreateUnnamed(ctx context.Context, dir Node, options OpenOptions) (*File, error) {
	return c.create(ctx, Place{Dir: dir}, options)
}

// create makes a file and takes its lease, in one commit. The name is empty only for CreateUnnamed.
func (c *Client) create(ctx context.Context, at Place, options OpenOptions) (*File, error) {
	request := &pb.Make{
		Mode: syscall.S_IFREG | options.Mode&^syscall.S_IFMT, Uid: options.UID, Gid: options.GID,
		Umask: options.Umask, Lease: options.has(os.O_WRONLY | os.O_RDWR), Unnamed: at.Name == "",
	}
	var f *File
	began := time.Now()
	options.origin, options.receiving = originOf(ctx), receivingOf(ctx)
	err := c.make(ctx, at, request, true, func(op *operation, n *inode, _ *pb.Outcome) {
		// If the lease has been recalled already, its release is in the log, and waits for this answer.
		if request.Lease && n.lease.state == unleased {
			n.lease.state, n.lease.receiving = held, options.receiving
		}
		f = c.newFile(n, options)
		f.waited = time.Since(began)
		if f.created, n.unfinished = true, request.Lease; op.entry.Orphaned() {
			f.dropLocked()
		}
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Stat returns the file's attributes.
func (f *File) Stat(ctx context.Context, fresh Freshness) (Attr, error) {
	return f.client.Stat(ctx, f.Node(), fresh)
}

// checkLocked returns why the handle can confirm or change nothing, or nil.
func (f *File) checkLocked() error {
	if f.closed {
		return syscall.EBADF
	}
	return f.failureLocked()
}

// checkSurelyLocked is checkLocked for a call that may succeed without asking any server.
func (f *File) checkSurelyLocked(ctx context.Context) error {
	if f.writable && f.checkLocked() == nil {
		if err := f.client.awaitVerdictLocked(ctx); err != nil {
			return err
		}
	}
	return f.checkLocked()
}

// Sync commits everything that the client has written so far, in every file.
//
// A handle's first Sync is most often followed by its close, so that commit gives
// up the lease too. One that writes on takes the lease again.
func (f *File) Sync(ctx context.Context) error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	f.client.session.log.EndSplitWritesTo(f.inode)
	err := f.checkSurelyLocked(ctx)
	if err == nil {
		err = f.confirmLocked(ctx, f.flushed == 0 && f.writes > 0 && !f.synchronous)
	}
	if err == nil {
		err = f.client.lateLoss.tellSync(nil)
	}
	return f.reportLocked(cmp.Or(err, f.lostMappedWritesLocked(true)))
}

// confirmLocked commits the log. If the handle seems to be done, and is the file's only
// writer, the same commit gives up the lease.
func (f *File) confirmLocked(ctx context.Context, done bool) error {
	c, n, writes := f.client, f.inode, f.writes
	if done && f.checkLocked() == nil && n.writers == 1 && n.lease.state == held && !n.lent.any {
		n.lease.yield = true
	}
	if err := f.checkLocked(); err != nil {
		return err
	}
	c.reviewLocked(n)
	c.session.log.EndTurn(n)
	if c.session.log.InSplitWrite(f) {
		writes-- // Another thread's write() may be under way, and then the barrier passes it.
	}
	began := time.Now()
	err := c.barrierLocked(ctx)
	f.waited += time.Since(began)
	err = cmp.Or(f.failureLocked(), err)
	if len(n.changes) == 0 {
		writes = f.writes
	}
	if f.flushed < writes {
		c.meter.Add(n.dir(), oneCall)
	}
	if err == nil {
		f.flushed, f.unconfirmed = max(f.flushed, writes), 0
	}
	return err
}

// Flush does what close(2) must. If the handle has unconfirmed writes, it commits
// them and all before them, and gives up the lease. The handle stays usable,
// and another thread may be writing through it, so a write() that may continue is not ended.
// Its error does not count as the report of a loss.
func (f *File) Flush(ctx context.Context) error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	defer f.client.lostLocks.noteFlush(f)
	return f.tellKernelLocked(cmp.Or(f.flushLocked(ctx), f.lostMappedWritesLocked(false)))
}

func (f *File) flushLocked(ctx context.Context) error {
	f.inode.unclosed = f.inode.unclosed && !f.writable
	if err := f.checkSurelyLocked(ctx); err != nil || f.flushed == f.writes && !f.inode.hasMappedChanges() {
		return err
	}
	return f.confirmLocked(ctx, true)
}

func (n *inode) hasMappedChanges() bool {
	return slices.ContainsFunc(n.changes, func(ch *writelog.Change) bool { return ch.Mapped })
}

// Close is Flush, and then ends the handle and its locks, whatever the error. After EINTR its writes are still
// on their way, and Client.Sync waits for them. If they are lost, the next Sync or Client.Close gives EIO, as does a change before that.
func (f *File) Close(ctx context.Context) error { return f.close(ctx, true) }

// close is told whether the program may count on the handle's changes.
func (f *File) close(ctx context.Context, areAccepted bool) error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	err := f.closeLocked(ctx)
	if areAccepted && Errno(err) == syscall.EINTR {
		f.leftInLog, err = true, cmp.Or(f.lost, err)
	}
	if err != nil {
		f.heardLocked()
	}
	return err
}

// Release is Close for the kernel, which passes the error on to nobody. If the handle has lost
// writes and no program has heard, the client stays stuck, unless nobody can miss those writes.
func (f *File) Release(ctx context.Context) error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	f.released = true
	err := f.closeLocked(ctx)
	if n := f.inode; n.handles == 0 && n.Record().Links == 0 {
		for other := range f.client.holdUps {
			if other.inode == n {
				other.heardLocked()
			}
		}
	}
	return err
}

func (f *File) closeLocked(ctx context.Context) error {
	c := f.client
	if f.closed {
		return syscall.EBADF
	}
	if f.writable && !f.fencedLocked() && f.inode.writers == 1 && f.flushed < f.writes {
		f.inode.unfinished = false // This close is known to be the last, so it needs no mark.
	}
	c.session.log.EndSplitWrite(f)
	err := f.flushLocked(ctx)
	if unlocking := f.dropLocksLocked(ctx); err == nil {
		err = unlocking
	}
	f.dropLocked()
	return err
}

func (f *File) dropLocked() {
	if f.closed {
		return
	}
	c, n := f.client, f.inode
	f.closed = true
	f.endSaveLocked()
	n.handles--
	f.countReceiver(-1)
	delete(c.writers, f)
	n.mappers = slices.DeleteFunc(n.mappers, func(other *File) bool { return other == f })
	if f.fencedLocked() {
		n.fenced, n.wasFenced = n.fenced-1, true
	} else if f.writable {
		n.writers--
	}
	n.unfinished = n.unfinished && n.writers > 0
	c.session.log.EndSplitWrite(f)
	if c.holdUps[f] != nil {
		c.changed.raise() // Changes may be waiting for this.
	}
	c.reviewLocked(n)
	c.track(n)
}
