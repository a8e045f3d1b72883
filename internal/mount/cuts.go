package mount

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// A thread that takes a new size from an answer then clears the pages from there on, in place and
// under no lock of the file. If the file has grown again meanwhile, it clears bytes that readers
// have a right to. So while such a cut may be under way, the size is not raised beyond it, and a
// read that brings later bytes first makes the kernel discard the answer, if it has yet to take it.

// cut is an answer with a size that the kernel may not have had.
type cut struct {
	sleeper
	size uint64
	own  bool // The mount is the caller, and so sees when it is over.
}

func (c *cut) isOver() bool { return !c.own && c.hasWoken() }

// offer notes an answer for an open file. It reports whether the kernel must discard it, because
// pages that are newer than attr may end before its size or go on beyond it. One that has
// to lower the size is spared, if its caller will go on with the size that the kernel has.
func (l *length) offer(thread uint32, attr client.Attr, hasPages, mustLower bool) (void bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowLocked(attr.Size)
	raises, lowers := attr.Size > l.least, attr.Size < l.most
	if !hasPages || !raises && !lowers {
		return false
	}
	if attr.Precedes(l.newest) && (raises || !mustLower) {
		return true
	}
	// All callers in another pid namespace are thread 0, so no request of theirs ends a cut.
	l.cuts = slices.DeleteFunc(l.cuts, func(c *cut) bool { return !c.own && c.thread == thread && c.size == attr.Size })
	l.cuts = append(l.cuts, &cut{sleeper: sleeper{thread, time.Now()}, size: attr.Size})
	return false
}

// beginOwnCut comes before the mount's own lookup. The result follows it, and is nil
// if the lookup must be put off, since a write may be about to raise the size over the cut.
func (l *length) beginOwnCut(size uint64) (over func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.imminentLocked() > size {
		return nil
	}
	own := &cut{size: size, own: true}
	l.cuts = append(l.cuts, own)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.cuts = slices.DeleteFunc(l.cuts, func(c *cut) bool { return c == own })
	}
}

// isOvertaken reports whether the mount has passed on anything newer than attr.
func (l *length) isOvertaken(attr client.Attr) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowLocked(attr.Size)
	return attr.Precedes(l.newest)
}

// outgrowsCut notes pages that are filled up to end, and reports whether a cut may lie before that.
func (l *length) outgrowsCut(attr client.Attr, end uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seeLocked(attr)
	return l.cutsBeforeLocked(end)
}

func (l *length) cutsBeforeLocked(end uint64) bool {
	return slices.ContainsFunc(l.cuts, func(c *cut) bool { return c.size < end && !c.isOver() })
}

// awaitCuts returns with the lock held, once the kernel's size may be raised to this one.
func (l *length) awaitCuts(ctx context.Context, size func() uint64) {
	l.mu.Lock()
	for l.cutsBeforeLocked(size()) && ctx.Err() == nil {
		l.mu.Unlock()
		_ = wire.Sleep(ctx, time.Millisecond) // The loop looks at the context.
		l.mu.Lock()
	}
}
