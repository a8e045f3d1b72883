package device

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// writeBacks has those that have been read and not yet answered. It stays empty if the kernel waits for them itself.
type writeBacks struct {
	mu       sync.Mutex
	underWay []writeBack
}

type writeBack struct {
	node     uint64
	answered chan struct{}
}

func isWriteBack(request []byte) bool {
	return as[fuse.InHeader](request).Opcode == opWrite && as[fuse.WriteIn](request).WriteFlags&fuse.WRITE_CACHE != 0
}

// noteWriteBack must come before the next request is read. The result follows the answer.
func (d *Device) noteWriteBack(request []byte) (over func()) {
	in := as[fuse.InHeader](request)
	if !isWriteBack(request) || !d.CopiesWriteBacks() {
		return func() {}
	}
	all, this := &d.writeBacks, writeBack{in.NodeId, make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.underWay = append(all.underWay, this)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.underWay = slices.DeleteFunc(all.underWay, func(other writeBack) bool { return other == this })
		close(this.answered)
	}
}

// AwaitWriteBacks returns once a node's write-backs that have been read so far are answered. See CopiesWriteBacks.
func (d *Device) AwaitWriteBacks(node uint64) {
	d.writeBacks.mu.Lock()
	earlier := slices.Clone(d.writeBacks.underWay)
	d.writeBacks.mu.Unlock()
	for _, one := range earlier {
		if one.node == node {
			<-one.answered
		}
	}
}
