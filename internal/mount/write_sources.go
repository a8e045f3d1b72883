package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/realm"
)

// A write() keeps its file's lease from its first piece to its last. If its bytes lie in a mapping, a later piece can need a page
// of that file, and so its lease. So the write takes both leases before its first piece, while it keeps nobody waiting.
// One that cannot be traced takes those of all mapped files.
// If a ring of writes forms all the same, the client finds it, and one of them returns a short count (client/internal/save/crossed_writes.go).

// sourcesFor is how long the result of a look for a stalled write's sources counts.
const sourcesFor = 200 * time.Millisecond

// sources is what a run knows of the mapped files from which it copies.
type sources struct {
	keptUpTo uint64 // The offset at which the call ends that keepSources has seen last.
	refused  bool   // The next piece must fail.

	// The latest look for a stalled write's files counts until a time, while the run still ends at an offset.
	inodes  []uint64
	until   time.Time
	end     uint64
	looking bool // The next is under way.
}

// keepSources precedes each piece. If that begins a call which may continue, it takes the call's leases, and keeps them until its end.
func (r *request) keepSources(in *fuse.WriteIn, c *run, piece client.Write) error {
	var known sources
	c.locked(func() { known = c.sources })
	if known.refused {
		return syscall.EINTR
	} else if !piece.More && !piece.Part || in.Offset < known.keptUpTo || !r.mappings.HasOtherThan(&r.node.mapped) {
		return nil
	}
	call := r.systemCall()
	found, _ := within(lookLimit, func() (caller.Sources, bool) { return c.sourcesOf(call), true })
	c.locked(func() { c.sources.keptUpTo = in.Offset + found.Bytes })
	var needed, optional []client.Node
	switch {
	case found.Bytes > uint64(in.Size):
		needed = r.otherMappedFiles(func(id client.Node) bool { return slices.Contains(found.Inodes, inodeNumber(id)) })
	case call == caller.Unknown && piece.Patience > 0 && !c.expectsPiece(): // Any of them may be the source.
		optional = r.otherMappedFiles(func(client.Node) bool { return true })
	}
	if len(needed)+len(optional) == 0 {
		return nil
	}
	release, err := r.client.KeepLeases(r.ctx, append(needed, r.node.ID), optional)
	if err != nil {
		return err
	}
	inode := kernelInode{r.fileSystem, r.node}
	go func() { // It ends with the kernel's connection at the latest.
		defer release()
		inode.WhileLocked(func() {}) // The call has the inode's lock until it returns.
	}()
	return nil
}

// otherMappedFiles picks among the files whose pages need a lease, other than the request's own.
func (r *request) otherMappedFiles(isWanted func(client.Node) bool) (files []client.Node) {
	for _, inode := range r.mappings.Inodes() {
		if id := inode.(mappedNode).node.ID; id != r.node.ID && isWanted(id) {
			files = append(files, id)
		}
	}
	return files
}

func (c *run) sourcesOf(call caller.SystemCall) caller.Sources {
	return call.Sources(c.thread, c.fs.kernel.Number(), inodeNumber(c.node.ID))
}

// AwaitsSource implements writelog.Sourced.
func (c *run) AwaitsSource(file realm.Ino) (awaits bool) {
	c.locked(func() {
		switch s := &c.sources; {
		case c.node.runs.current != c || c.inFlight > 0:
		case s.end == c.end && time.Now().Before(s.until):
			awaits = slices.Contains(s.inodes, inodeNumber(client.Node{Ino: uint64(file)}))
		case !s.looking:
			s.looking = true
			go c.findSources(c.end) // It ends with the write at the latest.
		}
	})
	return awaits
}

func (c *run) findSources(end uint64) {
	found := c.sourcesOf(caller.AwaitSystemCall(c.thread, glanceLimit))
	c.locked(func() {
		s := &c.sources
		s.looking, s.inodes, s.until, s.end = false, found.Inodes, time.Now().Add(sourcesFor), end
	})
}

// RefuseRest implements writelog.Sourced.
func (c *run) RefuseRest() { c.locked(func() { c.sources.refused = true }) }
