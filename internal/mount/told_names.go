package mount

import (
	"cmp"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// A removal or a rename comes with names alone. But the kernel has checked and locked the nodes that the calling thread's lookups gave,
// and will move those, or mark them as dead. Other threads may have been told otherwise since, because a revalidation takes no lock.
// So the mount remembers what each thread was told, and the shard refuses the change if a name has come to lead elsewhere.
// The kernel then starts the call once more (raced_changes.go). journal/expected-inodes.md has the reasons.

// maxToldThreads is the fewest other threads that must look up a name before one is forgotten. Its call then starts again.
const maxToldThreads = 4096

// toldNames has the answers to each thread's latest lookups of two different names, which are all that a call changes.
// The kernel keeps no live name, so every such call has made those lookups. The zero value is ready.
type toldNames struct {
	mu            sync.Mutex
	recent, older map[uint32][2]toldName // By thread, the latest first.
}

type toldName struct {
	at   place
	node *node // Nil for an absence.
}

func (all *toldNames) ofLocked(thread uint32) [2]toldName {
	return cmp.Or(all.recent[thread], all.older[thread])
}

func (all *toldNames) note(thread uint32, told toldName) {
	all.mu.Lock()
	defer all.mu.Unlock()
	last := all.ofLocked(thread)
	if last[0].at != told.at {
		last[1] = last[0]
	}
	if all.recent == nil || len(all.recent) == maxToldThreads {
		all.older, all.recent = all.recent, map[uint32][2]toldName{}
	}
	all.recent[thread] = [2]toldName{told, last[1]}
}

// find reports false if the thread has been forgotten, or another program has answered it, before a remount.
func (all *toldNames) find(thread uint32, at place) (_ *node, known bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, told := range all.ofLocked(thread) {
		if told.at == at {
			return told.node, true
		}
	}
	return nil, false
}

// noteTold precedes the answer to a lookup.
func (f *fileSystem) noteTold(thread uint32, at place, status fuse.Status, out *fuse.EntryOut) {
	told := toldName{at: at}
	if status.Ok() && out.NodeId != 0 {
		told.node = f.table.Node(out.NodeId)
	}
	f.told.note(thread, told)
}

// operand is a name of a removal or a rename, as the kernel sees it.
type operand struct {
	place
	node *node // Nil if the name is free.
	// isGuess says that the thread's answer is unknown, and the node is the latest to anybody. Only a last try goes by that.
	isGuess bool
}

func (f *fileSystem) operand(thread uint32, dir uint64, name string) operand {
	o := operand{place: place{Dir: f.table.Node(dir), Name: name}}
	if o.Dir.ID.Snapshot != 0 { // The kernel does keep these names, and none can be changed.
		return o
	}
	told, known := f.told.find(thread, o.place)
	if o.node, o.isGuess = told, !known; o.isGuess {
		if latest := f.table.Dentry(o.place); latest != nil {
			o.node = latest.Node()
		}
	}
	return o
}

// dentryOf returns nil for a free name.
func (f *fileSystem) dentryOf(o operand) *dentry {
	if o.node == nil {
		return nil
	}
	return f.table.DentryOf(o.node, o.place)
}

func (o operand) exactly() *client.Expected {
	if o.node == nil {
		return &client.Expected{}
	}
	return &client.Expected{Node: o.node.ID}
}
