package mapped

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// poll is how long a wait goes on before it starts the next file's write-back too, and checks whether to give up.
	poll = 50 * time.Millisecond
	// maxStalled bounds the write-backs that one wait has under way. Each blocks a thread, and Go ends a process that has 10,000.
	maxStalled = 64
	// maxSyncs bounds those of all waits, including the ones that have given up. The others wait their turn.
	maxSyncs = 2048
)

// Inode is the kernel's side of a File.
type Inode interface {
	// Sync has the kernel write back its dirty pages, and returns once they have been answered.
	Sync() error
	// DropPages does the same and cannot fail, but the kernel must then read every page again.
	DropPages()
	// AwaitsOtherWriter reports whether its write-backs are stuck behind another client's write lease.
	AwaitsOtherWriter(ctx context.Context) bool
}

// Set has a mount's files that may have mapped writes. The zero Set is empty.
type Set struct {
	tickets atomic.Uint64 // It numbers the changes that block a file, in their order.

	mu      sync.Mutex // It is locked before File.mu.
	members map[*File]*member
	syncs   chan struct{} // It has a value for each Sync that is under way.
}

// member is a file of a Set. One Sync at a time runs for it, and all who come meanwhile share the next.
type member struct {
	file  *File
	inode Inode

	// Set.mu guards these.
	syncing bool
	next    chan struct{} // Closed at the end of a Sync that has yet to begin. Nil if nobody wants one.
}

// Change describes something that must follow earlier mapped writes.
type Change struct {
	// Blocks is the file whose write-backs the kernel holds up until the change has been answered, if any.
	Blocks *File
	// SyncRest, if set, is Inode.Sync for those of that file's pages that are not held up. Later changes may call it too.
	SyncRest func()
	// SkipsOtherWriters leaves out the files for which another client does not hand over the lease.
	SkipsOtherWriters bool
	// FailsAtOtherWriter ends the wait with ErrOtherWriter at such a file.
	FailsAtOtherWriter bool
}

// ErrOtherWriter says that a write-back waits for a lease which another client does not hand over.
var ErrOtherWriter = errors.New("a write-back waits for another client")

// Add comes before the kernel gets a page of a file. It reports whether the file is new to the set.
func (s *Set) Add(f *File, inode Inode) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !f.IsMappable() || s.members[f] != nil {
		return false
	}
	if s.members == nil {
		s.members, s.syncs = map[*File]*member{}, make(chan struct{}, maxSyncs)
	}
	s.members[f] = &member{file: f, inode: inode}
	return true
}

// Release ends a mappable handle of a file. The kernel has finished the write-backs that used it.
func (s *Set) Release(f *File) {
	f.release()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !f.IsMappable() {
		delete(s.members, f)
	}
}

// IsEmpty reports whether no file may have mapped writes.
func (s *Set) IsEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.members) == 0
}

// HasOtherThan reports whether any file but one may have mapped writes.
func (s *Set) HasOtherThan(f *File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.members) > 1 || len(s.members) == 1 && s.members[f] == nil
}

// Inodes returns those of the files that may have mapped writes.
func (s *Set) Inodes() (all []Inode) {
	for _, m := range s.all() {
		all = append(all, m.inode)
	}
	return all
}

func (s *Set) all() []*member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.members))
}

// Await returns once the mapped writes that came before a change are in the client's log, or ctx has ended.
func (s *Set) Await(ctx context.Context, change Change) error {
	todo := s.all()
	if len(todo) == 0 {
		return nil
	}
	if change.SyncRest != nil && change.Blocks.MayHaveWrites() {
		select {
		case <-s.beginSyncRest(change.SyncRest):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w := wait{Change: change, set: s}
	if change.Blocks != nil {
		w.ticket = s.tickets.Add(1)
		change.Blocks.blocker.Store(&blocker{w.ticket, change.SyncRest})
		defer change.Blocks.blocker.Store(nil)
	}
	for len(todo)+len(w.underWay) > 0 {
		if len(todo) > 0 && len(w.underWay) < maxStalled {
			if p := (&pendingSync{member: todo[0]}); w.goesOn(ctx, p) {
				w.underWay = append(w.underWay, p)
			}
			todo = todo[1:]
		}
		if err := w.pause(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) beginSyncRest(sync func()) <-chan struct{} {
	done := make(chan struct{})
	go func() { // It ends with the kernel's connection at the latest.
		s.syncs <- struct{}{}
		sync()
		<-s.syncs
		close(done)
	}()
	return done
}

// beginSync returns a channel that is closed at the end of a Sync that began after the call.
func (s *Set) beginSync(m *member) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.next == nil {
		m.next = make(chan struct{})
	}
	if !m.syncing {
		m.syncing = true
		go s.syncWhileWanted(m) // It ends with the kernel's connection at the latest.
	}
	return m.next
}

func (s *Set) syncWhileWanted(m *member) {
	for {
		s.mu.Lock()
		done := m.next
		m.next, m.syncing = nil, done != nil
		s.mu.Unlock()
		if done == nil {
			return
		}
		s.syncs <- struct{}{}
		if m.inode.Sync() != nil && m.file.IsMappable() {
			m.inode.DropPages()
		}
		<-s.syncs
		close(done)
	}
}

// wait is one call of Await.
type wait struct {
	Change
	set      *Set
	ticket   uint64 // Not 0 if the change blocks a file.
	underWay []*pendingSync
}

type pendingSync struct {
	*member
	done   <-chan struct{} // Nil until it has begun.
	isRest bool            // It is the SyncRest of the change that blocks the file.
}

// blocker is a change that holds up a file's write-backs.
type blocker struct {
	ticket   uint64
	syncRest func()
}

// pause waits a moment for the latest Sync, and forgets all that are over or no longer worth waiting for.
func (w *wait) pause(ctx context.Context) error {
	if len(w.underWay) == 0 {
		return nil
	}
	select {
	case <-w.underWay[len(w.underWay)-1].done:
	case <-time.After(poll):
	case <-ctx.Done():
		return ctx.Err()
	}
	w.underWay = slices.DeleteFunc(w.underWay, func(p *pendingSync) bool {
		select {
		case <-p.done:
			return true
		default:
			return !w.goesOn(ctx, p)
		}
	})
	if w.FailsAtOtherWriter && slices.ContainsFunc(w.underWay, func(p *pendingSync) bool { return p.inode.AwaitsOtherWriter(ctx) }) {
		return ErrOtherWriter
	}
	return nil
}

// goesOn reports whether a file is worth waiting for, and sees to it that the right Sync is under way. To avoid deadlock, a change that
// blocks a file awaits the write-backs neither of that one, nor of one that an earlier waiting change blocks. It has the latter's SyncRest for that.
func (w *wait) goesOn(ctx context.Context, p *pendingSync) bool {
	if !p.file.IsMappable() || w.SkipsOtherWriters && p.inode.AwaitsOtherWriter(ctx) {
		return false
	}
	switch b := p.file.blocker.Load(); {
	case p.isRest:
	case b != nil && b.ticket <= w.ticket:
		if b.ticket == w.ticket || b.syncRest == nil {
			return false
		}
		p.done, p.isRest = w.set.beginSyncRest(b.syncRest), true
	case p.done == nil:
		p.done = w.set.beginSync(p.member)
	}
	return true
}
