package inodes

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// toyKernel forgets what it is asked to. An old one cannot prune.
type toyKernel struct {
	table *Table[*node]
	old   bool
}

func (k toyKernel) PruneNotify(numbers []uint64) fuse.Status {
	if k.old {
		return fuse.ENOSYS
	}
	for _, number := range numbers {
		k.table.Forget(number, 1)
	}
	return fuse.OK
}

func (k toyKernel) EntryNotify(parent uint64, name string) fuse.Status {
	k.table.Forget(k.table.Dentry(place{Dir: k.table.Node(parent), Name: name}).child.Number, 1)
	return fuse.OK
}

// lookUp has the kernel look up the files of a snapshot, or with 0 the live ones.
func (k toyKernel) lookUp(snapshot uint64, count int) (nodes []*node) {
	for i := range count {
		attr := client.Attr{Node: client.Node{Snapshot: snapshot, Ino: uint64(i+1)<<11 | 1}, Mode: syscall.S_IFREG}
		nodes = append(nodes, k.table.Enter(place{Dir: k.table.Node(fuse.FUSE_ROOT_ID), Name: fmt.Sprint(snapshot, "-", i)}, attr, LinkState{}))
	}
	return nodes
}

func (k toyKernel) wantKept(t *testing.T, nodes []*node) {
	t.Helper()
	for _, n := range nodes {
		if len(k.table.latestNames(&n.Inode)) == 0 {
			t.Fatalf("the kernel was made to forget %+v", n.ID)
		}
	}
}

// startPruner takes all snapshots for deleted, and counts the questions to the shards.
func startPruner(t *testing.T, old bool) (toyKernel, *atomic.Int64) {
	kernel, asked := toyKernel{newTable(), old}, new(atomic.Int64)
	exists := func(_ context.Context, n *node) bool {
		asked.Add(1)
		return n.ID.Snapshot == 0
	}
	go Prune(t.Context(), kernel.table, kernel, exists, 0)
	return kernel, asked
}

func TestTheTableStaysBoundedAndKeepsWhatIsInUse(t *testing.T) {
	for _, old := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			kernel, _ := startPruner(t, old)
			assets, opened := kernel.lookUp(0, 100), kernel.lookUp(1, 100)
			for i := range assets {
				kernel.table.Open(assets[i], false)
				kernel.table.Release(assets[i], false)
				kernel.table.Open(opened[i], false)
			}
			time.Sleep(2500 * time.Millisecond)
			for snapshot := range uint64(30) {
				kernel.lookUp(2+snapshot, 1000)
				time.Sleep(time.Second)
			}
			time.Sleep(5 * time.Second)
			if held, made := kernel.table.Count(); held > minNodes {
				t.Errorf("an old kernel: %t; %d of %d nodes are left", old, held, made)
			}
			kernel.wantKept(t, assets)
			kernel.wantKept(t, opened)
		})
	}
}

func TestAnOldKernelKeepsLiveNamesAndThePrunerRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernel, asked := startPruner(t, true)
		live := kernel.lookUp(0, 3*minNodes)
		time.Sleep(time.Minute)
		before := asked.Load()
		time.Sleep(time.Minute)
		if kernel.wantKept(t, live); before == 0 || asked.Load() != before {
			t.Errorf("the shards were asked %d times in the first minute, and %d in both", before, asked.Load())
		}
	})
}
