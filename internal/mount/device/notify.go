package device

import (
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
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
	kernelCalls.RLock()
	defer kernelCalls.RUnlock()
	d.notify(fuse.NOTIFY_INVAL_INODE, bytesOf(&fuse.NotifyInvalInodeOut{Ino: node, Off: offset, Length: length}))
}

// Lengthen makes the kernel take a file to have at least this size, whatever answers cross.
// It waits for the request that has the last page locked, if there is one.
//
// The kernel raises the size when it is asked to store a byte beyond it, before it fetches
// that byte. Here the byte lies at an address that cannot be read, so nothing is stored. A true
// byte would take a store's answer, and could replace one that a mapping has just changed.
func (d *Device) Lengthen(node, size uint64) {
	kernelCalls.RLock()
	defer kernelCalls.RUnlock()
	d.Relieve()
	body := bytesOf(&fuse.NotifyStoreOut{Nodeid: node, Offset: size - 1, Size: 1})
	header := fuse.OutHeader{Length: uint32(outHeaderSize + len(body) + 1), Status: -fuse.NOTIFY_STORE_CACHE}
	message := slices.Concat(bytesOf(&header), body)
	parts := []unix.Iovec{{Base: &message[0]}, {Base: nil}}
	parts[0].SetLen(len(message))
	parts[1].SetLen(1)
	_ = d.conn.Control(func(fd uintptr) { // It fails only once Serve has returned.
		_, _, _ = unix.Syscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts))) // EFAULT
	})
}

// StorePages gives the kernel all the bytes of a small file that never changes, if fill supplies them.
// Nobody may have the file open, since this must not wait for a page. If it fails, the kernel asks for the pages as usual.
func (d *Device) StorePages(node uint64, size int, fill func([]byte) bool) {
	const start = outHeaderSize + int(unsafe.Sizeof(fuse.NotifyStoreOut{}))
	buffer := take(size)
	defer buffer.free()
	if message := buffer.bytes[:start+size]; fill(message[start:]) {
		*as[fuse.OutHeader](message) = fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_STORE_CACHE}
		*as[fuse.NotifyStoreOut](message[outHeaderSize:]) = fuse.NotifyStoreOut{Nodeid: node, Size: uint32(size)}
		_ = d.write(message, false)
	}
}

// EntryNotify takes a name away. It waits for the directory's lock.
func (d *Device) EntryNotify(parent uint64, name string) fuse.Status {
	kernelCalls.RLock()
	defer kernelCalls.RUnlock()
	entry := fuse.NotifyInvalEntryOut{Parent: parent, NameLen: uint32(len(name))}
	return d.notify(fuse.NOTIFY_INVAL_ENTRY, slices.Concat(bytesOf(&entry), []byte(name+"\x00")))
}

// PruneNotify asks the kernel to forget those nodes that nobody uses. Before Linux 6.18 it fails.
func (d *Device) PruneNotify(nodes []uint64) fuse.Status {
	kernelCalls.RLock()
	defer kernelCalls.RUnlock()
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
