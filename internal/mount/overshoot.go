package mount

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
	"github.com/realmfs/realmfs/internal/wire"
)

// When a write ends, the kernel raises its size to where it takes the write to have ended, and no
// answer prevents that. So rules 1 and 2 (pages.go) must hold for that size before the answer.

// overshoot is an append that has landed before the kernel's idea of the end, since the file has shrunk.
type overshoot struct {
	end     uint64    // The size that the kernel will take.
	refused spans.Set // Pages whose reads have been put off since. They are locked, and will get newer bytes.
}

// refreshBelow applies rule 1 before the kernel raises its size as far as start by itself.
// Its last page may have zeros where another client has written since.
func (r *request) refreshBelow(start uint64) {
	n := r.node
	if n.length.reaches(start) || !n.pages.mayHaveAny() {
		return
	}
	if attr, err := r.client.Stat(r.ctx, n.ID, client.Recent); err == nil && !n.pages.mirror.Holds(attr) {
		r.refresh(n, attr)
	}
}

// refreshBelowAllocation is refreshBelow during a fallocate.
func (r *request) refreshBelowAllocation(end uint64) {
	ctx, cancel := r.untilLowering()
	defer cancel()
	yielding := request{fileSystem: r.fileSystem, node: r.node, ctx: ctx}
	yielding.refreshBelow(end)
}

// dropPaddingBelow is refreshBelow during a cached write, which may have its last page locked and so cannot drop all.
func (r *request) dropPaddingBelow(copied spans.Span) {
	p := r.node.pages
	padded := p.unpad(spans.Of(0, copied.Start))
	if p.unpad(copied); len(padded) == 0 {
		return
	}
	if attr, err := r.client.Stat(r.ctx, r.node.ID, client.Recent); err == nil && p.mirror.Holds(attr) && !p.isRefreshing() {
		return // The file has zeros there too.
	}
	// The write must end before its own last page can go, or one with stores.
	if padded[len(padded)-1].End >= copied.End || r.mayHaveMappedWrites(r.node.ID) {
		r.node.mapped.DropAtFsync(padded)
		r.dropUnlessLocked(padded, afterShortPiece/2)
		return
	}
	ctx, cancel := r.untilLowering()
	defer cancel()
	select {
	case <-r.beginDropping(padded):
	case <-ctx.Done():
	}
}

// untilLowering bounds a wait for pages during a call that keeps the kernel from taking a smaller size.
// A read that needs one keeps its pages locked until then. So the wait ends if a read finds the size too
// great. That also shows that the size has no need to rise, unless the file has been shortened again.
func (r *request) untilLowering() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.ctx)
	l := &r.node.length
	earlier := l.lowerings.Load()
	go func() {
		defer cancel()
		for l.lowerings.Load() == earlier && wire.Sleep(ctx, shortReadPause) == nil {
			continue
		}
	}()
	return ctx, cancel
}

// beginOvershoot keeps pages from being filled short of what the kernel takes for the append's place,
// until endWrite. It returns the pages to drop: all, if one may have been filled so already.
func (l *length) beginOvershoot(ctx context.Context, assumed, written spans.Span) spans.Span {
	ctx, cancel := context.WithTimeout(ctx, wakeLimit) // Each stat can begin another cut.
	defer cancel()
	l.awaitCuts(ctx, func() uint64 { return assumed.End })
	defer l.mu.Unlock()
	if l.limit < assumed.Start {
		written = spans.WholeFile
	}
	l.overshoot = overshoot{end: assumed.End}
	l.allowLocked(assumed.End)
	return written
}

// beginAppend notes that the kernel has locked the file, so earlier writes have set their sizes.
func (l *length) beginAppend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.rising {
		l.forced = 0
	}
}

// endWrite comes just before a write's answer, from which the time counts in which its caller may wake.
func (l *length) endWrite(end uint64) {
	l.grew(end)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overshoot = overshoot{}
}

func (l *length) withoutRefused(s spans.Span) spans.Set {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.overshoot.refused.Gaps(s)
}

// dropAroundRefused drops pages during an overshoot, but does not wait for the reads that wait for it.
func (r *request) dropAroundRefused(s spans.Span) {
	var dropping spans.Set
	var done <-chan struct{}
	for {
		if rest := r.node.length.withoutRefused(s); done == nil || !slices.Equal(rest, dropping) {
			dropping, done = rest, r.beginDropping(rest)
		}
		select {
		case <-done:
			return
		case <-r.ctx.Done():
			return
		case <-time.After(shortReadPause):
		}
	}
}
