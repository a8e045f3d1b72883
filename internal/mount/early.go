package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// lobby holds requests back until the file system has a client, so that a machine can
// mount before the servers are up. Until then the kernel knows no node but the root,
// and looks up a name before it does anything to it, so it can send only these.
type lobby struct {
	*fileSystem
	open       chan struct{}         // Closed once the client is set.
	walksAgain expectedCalls[uint32] // The threads whose lookups it has sent back.
}

func (l *lobby) admit(connection Connection) {
	c := connection.Client
	l.client, l.top = c, connection.Top
	if l.top != client.Root {
		l.table.SetRoot(l.top)
	}
	c.KnowFrames(frames.IsRendered, frames.MayCount)
	c.OnFlush(l.saveMappedWrites)
	c.OnReclaim(l.reclaimPages)
	c.OnRolledBack(l.failTasksWriting)
	close(l.open)
}

func (l *lobby) isOpen() bool {
	select {
	case <-l.open:
		return true
	default:
		return false
	}
}

// after answers once there is a client. As in any outage, only death ends the wait.
func (l *lobby) after(in *fuse.InHeader, answer func() fuse.Status) fuse.Status {
	if !l.isOpen() {
		l.kernel.Relieve()
		waiting, cancel := context.WithCancel(l.contextOf(in))
		defer cancel()
		go func() {
			awaitDeath(waiting, in.Pid, false)
			cancel()
		}()
		select {
		case <-l.open:
		case <-waiting.Done():
			return fuse.EINTR
		}
	}
	return answer()
}

// GetAttr shows root a stand-in, since mount, umount and a boot all stat mount points.
// Others wait: the kernel would judge their rights by it. It is never cached.
func (l *lobby) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.Uid == 0 && !l.isOpen() && !l.walksAgain.has(in.Pid) && l.mayUseStandIn(&in.InHeader) {
		out.Attr = kernelAttr(client.Attr{Node: client.Root, Mode: syscall.S_IFDIR | 0o700, Links: 1})
		return fuse.OK
	}
	return l.after(&in.InHeader, func() fuse.Status { return l.fileSystem.GetAttr(interrupt, in, out) })
}

// StatFs tells of no space, so that a df of all mounts does not hang.
func (l *lobby) StatFs(interrupt <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if !l.isOpen() {
		return fuse.OK
	}
	return l.fileSystem.StatFs(interrupt, in, out)
}

func (l *lobby) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == l.self.name { // It needs no client, and must not keep the top locked.
		return l.fileSystem.Lookup(interrupt, in, name, out)
	}
	// A second lookup of the name would wait for this one in the kernel, where no kill ends that. So this caller must wait in GetAttr.
	if !l.isOpen() && !l.walksAgain.has(in.Pid) && wouldWalkAgain(l.callOf(in)) {
		l.walksAgain.add(in.Pid)
		return fuse.Status(syscall.ESTALE)
	}
	return l.after(in, func() fuse.Status { return l.fileSystem.Lookup(interrupt, in, name, out) })
}

func (l *lobby) callOf(in *fuse.InHeader) caller.SystemCall {
	return (&request{fileSystem: l.fileSystem, caller: requester{Caller: in.Caller}}).systemCall()
}

// mayUseStandIn keeps a call from reaching a lookup that could not be sent back.
func (l *lobby) mayUseStandIn(in *fuse.InHeader) bool {
	call := l.callOf(in)
	return call == caller.Unknown || wouldWalkAgain(call)
}

// wouldWalkAgain is false of the calls that make or remove a name. The kernel passes on their last lookup's ESTALE.
func wouldWalkAgain(call caller.SystemCall) bool { return call.OnlyLooks() || call.UsesWhatItFinds() }

func (l *lobby) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return l.after(&in.InHeader, func() fuse.Status { return l.fileSystem.OpenDir(interrupt, in, out) })
}

func (l *lobby) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return l.after(&in.InHeader, func() fuse.Status { return l.fileSystem.Tmpfile(interrupt, in, out) })
}

func (l *lobby) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return l.after(&in.InHeader, func() fuse.Status { return l.fileSystem.SetAttr(interrupt, in, out) })
}

func (l *lobby) GetXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if name == device.ProbeXattr {
		return 0, fuse.ENODATA
	}
	if status := l.after(in, func() fuse.Status { return fuse.OK }); !status.Ok() {
		return 0, status
	}
	return l.fileSystem.GetXAttr(interrupt, in, name, dest)
}

func (l *lobby) ListXAttr(interrupt <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	if status := l.after(in, func() fuse.Status { return fuse.OK }); !status.Ok() {
		return 0, status
	}
	return l.fileSystem.ListXAttr(interrupt, in, dest)
}

func (l *lobby) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return l.after(&in.InHeader, func() fuse.Status { return l.fileSystem.SetXAttr(interrupt, in, name, value) })
}

func (l *lobby) RemoveXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return l.after(in, func() fuse.Status { return l.fileSystem.RemoveXAttr(interrupt, in, name) })
}
