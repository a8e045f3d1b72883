package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A group's log is kept short, because each entry takes some memory and a start reads them
// all. If a member lacks entries that are about to be cut off, they are first copied to the
// archive, in the background. All members do that, since any of them may lead when the
// absent one returns. Heartbeats tell them how far everybody's log has come, and they remove
// what is no longer needed. While all members are current, the archive costs nothing.

const (
	// maxLogBytes is how far a group's log may grow for a follower's sake, while the disk has room.
	maxLogBytes = 1 << 30
	// maxArchiveBytes holds hours of a busy farm's log.
	maxArchiveBytes = 16 << 30
)

// noteEverywhere is for the leader.
func (g *Group) noteEverywhere() {
	reached := g.log.applied.index
	g.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) { reached = min(reached, progress.Match) })
	g.everywhere = max(g.everywhere, reached)
}

// dispensable is the index up to which nobody needs the log, once the state is flushed.
// Holding it for live followers lets a long state transfer catch up. One that is fed
// from the archive can go on with that.
func (g *Group) dispensable() uint64 {
	index := min(g.log.applied.index, g.log.lastSynced())
	if g.reign != nil && g.log.size() < maxLogBytes && !g.host.disk.watchdog.cramped.Load() {
		g.eachLiveFollower(func(m member, progress tracker.Progress) {
			if g.reign.replays&m.bit() == 0 {
				index = min(index, progress.Match)
			}
		})
	}
	return max(index, g.log.base)
}

// truncation is what one round of truncation does to a group.
type truncation struct {
	group      *Group
	upTo       uint64  // The last entry to cut off.
	everywhere uint64  // The archive needs no entry up to this one.
	after      entryID // The archive gets the entries from after this one to upTo, if there are any.
}

// truncateLogs starts a round when some log has grown long, or the archive can give space back.
func (h *Host) truncateLogs() {
	if h.truncating {
		return
	}
	keep := h.config.KeepLogBytes
	long, reclaimable := false, false
	for _, g := range h.groups {
		long = long || g.log.size() > 2*keep && g.log.bytes(g.log.base, g.dispensable()) > 2*keep
		reclaimable = reclaimable || h.disk.archive.Reclaimable(g.id, g.everywhere)
	}
	if !long && !reclaimable {
		return
	}
	cuts := make([]truncation, len(h.groups))
	for i, g := range h.groups {
		c := truncation{group: g, everywhere: g.everywhere}
		if long {
			c.upTo = g.log.keeping(g.dispensable(), keep)
			c.after.index = min(max(g.log.base, g.everywhere), c.upTo)
			c.after.term, _ = g.log.Term(c.after.index) // The log has it.
		}
		cuts[i] = c
	}
	h.truncating = true
	h.workers.Go(func() { h.truncate(cuts, long) })
}

// truncate runs outside the loop until its last step.
func (h *Host) truncate(cuts []truncation, long bool) {
	var groups []*Group
	for _, c := range cuts {
		groups = append(groups, c.group)
		h.updateArchive(c)
	}
	if long {
		if err := h.flush(h.life, groups...); err != nil {
			h.stop(fmt.Errorf("flushing the state: %w", err))
			return
		}
	}
	h.report(func() {
		h.truncating = false
		for _, c := range cuts {
			g := c.group
			g.log.truncate(min(c.upTo, g.log.keeping(g.dispensable(), h.config.KeepLogBytes)))
		}
	})
}

func (h *Host) updateArchive(c truncation) {
	g := c.group
	h.disk.archive.Release(g.id, c.everywhere)
	if c.after.index == c.upTo || h.config.archiveBytes == 0 {
		return
	}
	err := h.disk.archive.Add(g.id, c.after.index, c.after.term, c.upTo, func(add func(term uint64, command []byte)) error {
		return g.log.scan(c.after.index+1, c.upTo+1, add)
	})
	if err != nil {
		h.log.Warn("a part of the log was not archived, so an absent member will need the whole state", "group", g.id, "error", err)
	}
}
