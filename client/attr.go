package client

import "github.com/realmfs/realmfs/internal/wire"

// attr needs Client.mu.
func (c *Client) attr(n *inode) Attr {
	r, version := n.Record(), c.committer.VersionLocked(n)
	attr := Attr{
		Node: nodeOf(n), Mode: r.Mode, UID: r.Uid, GID: r.Gid, Links: r.Links, Rdev: r.Rdev,
		Size: r.Size, Allocated: min(r.Allocated, r.Size), Atime: r.Atime, Mtime: r.Mtime, Ctime: r.Ctime,
		Generation: version.Era + r.Generation, Writing: c.committer.IsUnfinishedLocked(n), Expires: n.Expiry(),
		ACL: ACL(r.AccessAcl), version: version,
		abandoned: r.Abandoned, history: wire.HistoryOf(r),
		provenance: provenanceOf(n), rolledBack: r.RolledBack,
	}
	for _, ch := range *n.Uncommitted() {
		attr.Mode = wire.ModeAfter(ch.Drop, attr.Mode, attr.GID)
		attr.Size, attr.Mtime, attr.Ctime, attr.Dirty = ch.Size, ch.Mtime, wire.CtimeAfter(attr.Ctime, ch.Mtime), true
		// An estimate, but never 0 for a file with data, which tools take for a hole.
		attr.Allocated = min(attr.Allocated+ch.Written, ch.Size)
	}
	return attr
}
