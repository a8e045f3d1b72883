package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/realm"
)

// A marker ends a run (runs.go). The mount removes an extended attribute that no file has, through a
// descriptor of its own. The kernel sends that request under the inode's lock, and so between two calls of write().
//
// A marker cannot pass a write that is long or has stalled, and other files' commits must not wait for that. The
// client can leave the call out of a commit if it knows where in the run the call began. If the run lengthens the file,
// the kernel's size shows that. Otherwise procfs does, for a caller that the mount may trace.

// markerName is in the namespace for which the kernel checks no permission. Anybody may send a marker, and that does no harm.
const markerName = "system.realmfs.marker"

const (
	// maxMarkers bounds those that wait at once, since each takes a thread.
	maxMarkers = 1000
	// stalledAfter is how long a run and its marker must have been silent for no piece to be on its way.
	stalledAfter = 50 * time.Millisecond
	// surelyStalledAfter is the same for a run whose last piece has probably ended its call.
	surelyStalledAfter = 10 * stalledAfter
	// glanceLimit bounds a look in procfs, during which the client's lock is held.
	glanceLimit = 20 * time.Millisecond
	// sourcesFor is how long the result of a look for a write's sources counts.
	sourcesFor = 200 * time.Millisecond
)

// marker is the search for a run's end.
type marker struct {
	asked  bool
	sent   time.Time // Zero unless the marker is on its way.
	fd     int       // Of the file, while the marker is on its way.
	failed bool

	glancing bool // A look in procfs is under way.

	// The latest look for the write's sources counts until then, while the run still ends there.
	sources      caller.Sources
	sourcesUntil time.Time
	sourcesEnd   uint64
	seeksSources bool // The next is under way.
}

// FindEnd implements client.Run.
func (c *run) FindEnd() {
	c.locked(func() {
		if !c.marker.asked && c.node.runs.current == c {
			c.marker.asked = true
			go c.sendMarker() // It ends with the connection at the latest.
		}
	})
}

func (c *run) locked(do func()) {
	c.node.runs.mu.Lock()
	defer c.node.runs.mu.Unlock()
	do()
}

func (c *run) sendMarker() {
	f := c.fs
	c.node.ownCalls.Add(1)
	defer c.node.ownCalls.Add(-1)
	f.markers <- struct{}{}
	defer func() { <-f.markers }()
	fd, err := f.self.open(c.node)
	if err != nil { // The mount is left only in a container, say. The writer can still reach the file.
		fd, err = caller.OpenWritten(c.thread, f.kernel.Number(), inodeNumber(c.node.ID))
	}
	if err != nil && !caller.IsVisible(c.thread) && f.host.ShowsAll() {
		fd, err = f.host.OpenWritten(f.kernel.Number(), inodeNumber(c.node.ID))
	}
	if err == nil {
		defer unix.Close(fd)
		c.locked(func() { c.marker.fd, c.marker.sent = fd, time.Now() })
		f.client.ReviewRun(c) // The size may tell already.
		device.Apart(func() { _ = unix.Removexattr(device.PathOf(fd), markerName) })
	}
	c.locked(func() { c.marker.sent, c.marker.failed = time.Time{}, c.node.runs.current == c })
	f.client.ReviewRun(c)
}

// Progress implements client.Call.
func (c *run) Progress() client.Progress {
	progress, _ := c.LatestCall()
	return progress
}

// LatestCall implements client.Run.
func (c *run) LatestCall() (progress client.Progress, start uint64) {
	var askProcfs bool
	c.locked(func() { progress, start, askProcfs = c.latestCallLocked() })
	if !askProcfs {
		return progress, start
	}
	if start, found := within(glanceLimit, c.startByProcfs); found {
		return client.UnderWay, start
	}
	return client.Unclear, 0
}

func (c *run) latestCallLocked() (progress client.Progress, start uint64, askProcfs bool) {
	m := &c.marker
	switch {
	case c.node.runs.current != c:
		return client.Returned, 0, false
	case m.failed && c.expectsPieceLocked(): // The mount cannot reach itself, and has to guess.
		return client.Hidden, 0, false
	case m.failed:
		return client.Returned, 0, false
	case m.sent.IsZero() || c.unordered:
		return client.Unclear, 0, false
	}
	if size, err := gauge(m.fd).Size(); err == nil {
		if start, known := c.startBySizeLocked(size); known {
			return client.UnderWay, start, false
		}
	}
	// Between two pieces, the thread may be in a new call whose first piece has not been read yet.
	stalled := min(time.Since(m.sent), time.Since(c.answered)) >= stalledAfter
	askProcfs = caller.IsVisible(c.thread) && !m.glancing && (c.inFlight > 0 || stalled)
	m.glancing = m.glancing || askProcfs
	return client.Unclear, 0, askProcfs
}

// startByProcfs trusts only a look during which no piece has come or been answered.
func (c *run) startByProcfs() (start uint64, found bool) {
	var end uint64
	var inFlight int
	c.locked(func() {
		end, inFlight = c.end, c.inFlight
		found = inFlight > 0 || time.Since(c.answered) >= stalledAfter
	})
	call, isWrite := caller.CurrentWrite(c.thread)
	c.locked(func() {
		c.marker.glancing = false
		unchanged := c.node.runs.current == c && c.end == end && c.inFlight == inFlight
		found = found && unchanged && isWrite && call.Inode == inodeNumber(c.node.ID) && c.endsWithLocked(call)
	})
	return call.Offset, found
}

// AwaitsSource implements writelog.Sourced. Only where procfs hides the call, and not where it is slow, does it guess from a marker that cannot pass.
func (c *run) AwaitsSource(file realm.Ino, mayGuess bool) (awaits bool) {
	c.locked(func() {
		if c.node.runs.current != c || c.inFlight > 0 {
			return
		}
		m, patience := &c.marker, surelyStalledAfter
		if c.expectsPieceLocked() {
			patience = stalledAfter
		}
		switch hasLooked := m.sourcesEnd == c.end && time.Now().Before(m.sourcesUntil); {
		case !caller.IsVisible(c.thread), hasLooked && m.sources.IsHidden:
			awaits = mayGuess && !m.sent.IsZero() && min(time.Since(m.sent), time.Since(c.answered)) >= patience
		case hasLooked:
			awaits = slices.Contains(m.sources.Inodes, inodeNumber(client.Node{Ino: uint64(file)}))
		case !m.seeksSources:
			m.seeksSources = true
			go c.findSources(c.end) // It ends with the write at the latest.
		}
	})
	return awaits
}

func (c *run) findSources(end uint64) {
	sources := caller.SourcesOf(c.thread, c.fs.kernel.Number(), inodeNumber(c.node.ID))
	c.locked(func() {
		m := &c.marker
		if m.seeksSources = false; !sources.Runs {
			m.sources, m.sourcesUntil, m.sourcesEnd = sources, time.Now().Add(sourcesFor), end
		}
	})
}
