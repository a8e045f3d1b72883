package device

import (
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const outHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))

// ForgetAttr makes the kernel ask for a node's attributes before it next uses them.
func (d *Device) ForgetAttr(node uint64) {
	d.notify(fuse.NOTIFY_INVAL_INODE, bytesOf(&fuse.NotifyInvalInodeOut{Ino: node, Off: -1}))
}

// ForgetPages is ForgetAttr that also drops the cached pages of a range of bytes, which
// has no end if its length is 0. It waits for the requests that have those pages locked,
// and for the writeback of those that are dirty.
func (d *Device) ForgetPages(node uint64, offset, length int64) {
	d.notify(fuse.NOTIFY_INVAL_INODE, bytesOf(&fuse.NotifyInvalInodeOut{Ino: node, Off: offset, Length: length}))
}

// EntryNotify takes a name away. It waits for the directory's lock.
func (d *Device) EntryNotify(parent uint64, name string) fuse.Status {
	entry := fuse.NotifyInvalEntryOut{Parent: parent, NameLen: uint32(len(name))}
	return d.notify(fuse.NOTIFY_INVAL_ENTRY, slices.Concat(bytesOf(&entry), []byte(name+"\x00")))
}

// PruneNotify asks the kernel to forget those nodes that nobody uses. Before Linux 6.18 it fails.
func (d *Device) PruneNotify(nodes []uint64) fuse.Status {
	body := slices.Clone(bytesOf(&fuse.NotifyPruneOut{Count: uint32(len(nodes))}))
	for i := range nodes {
		body = append(body, bytesOf(&nodes[i])...)
	}
	return d.notify(fuse.NOTIFY_PRUNE, body)
}

func (d *Device) notify(code int32, body []byte) fuse.Status {
	d.Relieve() // The kernel may wait for a request that has not been read yet.
	header := fuse.OutHeader{Length: uint32(outHeaderSize + len(body)), Status: -code}
	return fuse.Status(d.write(slices.Concat(bytesOf(&header), body), true))
}
