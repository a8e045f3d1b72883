package inodes

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// The kernel forgets an inode that it does not use only when the machine is short
// of memory, even if the file or its snapshot is long gone, and until then the
// table must keep the node. So the mount asks it to let go of those that have been
// idle longest. The table changes only by the FORGETs that follow, as it would
// under memory pressure.

const (
	// nodeBytes is what a heap profile shows for a node, with a dentry and their places in the maps.
	nodeBytes = 800
	minNodes  = 1024
	// pruneSample is how many nodes are compared at a time, with the table locked.
	// A quarter of them go.
	pruneSample = 2048
	pruneEvery  = time.Second
	// prunePause lets the FORGETs arrive.
	prunePause = 5 * time.Millisecond
	// pagesWorth makes a file that was opened count as used so much later, since its
	// pages go with it. A walk of a big tree then costs no asset its place. So does
	// a node that would not go, so that others get their turn.
	pagesWorth = 10 * time.Minute
)

// Kernel is what pruning needs of the kernel.
type Kernel interface {
	PruneNotify(nodes []uint64) fuse.Status
	EntryNotify(parent uint64, name string) fuse.Status
}

type pruner[N Node[N]] struct {
	table  *Table[N]
	kernel Kernel
	exists func(context.Context, N) bool // True if in doubt.
	limit  int
}

// Prune keeps the nodes that the kernel does not use within so many bytes, until ctx ends.
// exists tells whether a file or directory still does, and must report true if in doubt.
func Prune[N Node[N]](ctx context.Context, table *Table[N], kernel Kernel, exists func(context.Context, N) bool, bytes int64) {
	pruner[N]{table, kernel, exists, max(int(bytes/nodeBytes), minNodes)}.run(ctx)
}

// run earns two tries with each new node, so that it comes to rest even if the
// kernel lets go of nothing.
func (p pruner[N]) run(ctx context.Context) {
	var tries, counted int
	for pause := pruneEvery; rest(ctx, pause) == nil; {
		held, made := p.table.Count()
		tries, counted = min(tries+2*(made-counted), 2*held), made
		if pause = pruneEvery; held <= p.limit || tries <= 0 {
			continue
		}
		if idle, stubborn := p.table.pickIdle(); len(idle) > 0 {
			p.shed(ctx, idle, stubborn)
			tries, pause = tries-len(idle), prunePause
		}
	}
}

// rest lets an idle mount wake once for all its chores.
func rest(ctx context.Context, pause time.Duration) error {
	if pause == pruneEvery {
		return wire.AwaitTick(ctx, pause)
	}
	return wire.Sleep(ctx, pause)
}

// shed takes away names only where that is harmless. Pruning always is, but Linux
// has it only from 6.18, and it spares a directory in which a name was missed.
// Invalidating a name would also detach a working directory or a mount point, so
// that is kept for what no longer exists.
func (p pruner[N]) shed(ctx context.Context, idle, stubborn []*Inode[N]) {
	numbers := make([]uint64, len(idle))
	for i, n := range idle {
		numbers[i] = n.Number
	}
	if p.kernel.PruneNotify(numbers) != fuse.OK {
		stubborn = idle
	}
	for _, n := range stubborn {
		if !p.exists(ctx, n.self) {
			for _, d := range p.table.latestNames(n) {
				p.kernel.EntryNotify(d.dir.Number, d.name)
			}
		}
	}
}

// pickIdle returns the least recently used of a random sample, and those among
// them that were picked before. They go to the back of the line.
func (t *Table[N]) pickIdle() (idle, stubborn []*Inode[N]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, looked := time.Now(), 0
	for _, node := range t.byNumber {
		n := node.inode()
		if n.opens == 0 && len(n.children) == 0 && len(n.names) > 0 {
			idle = append(idle, n)
		}
		if looked++; looked == pruneSample {
			break
		}
	}
	slices.SortFunc(idle, func(a, b *Inode[N]) int { return a.worth().Compare(b.worth()) })
	idle = slices.DeleteFunc(idle[:(len(idle)+3)/4], func(n *Inode[N]) bool { return now.Sub(n.used) < client.MaxAge })
	for _, n := range idle {
		if n.picked {
			stubborn = append(stubborn, n)
		}
		n.used, n.picked = now, true
	}
	return idle, stubborn
}

func (n *Inode[N]) worth() time.Time {
	if n.wasOpened && !n.ID.IsDir() || n.picked {
		return n.used.Add(pagesWorth)
	}
	return n.used
}

// latestNames returns the names by which the kernel holds a node.
func (t *Table[N]) latestNames(n *Inode[N]) []*Dentry[N] {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.names), func(d *Dentry[N]) bool { return !d.isLatest() })
}
