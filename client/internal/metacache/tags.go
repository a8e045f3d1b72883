package metacache

import (
	"slices"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard that has lost a directory may have lost its leases too, and then never recalls them. So each
// holding of a live directory has its tag, and never mixes two directories of one number (see wire.TagsDiffer).

func leasesOfDir(ino uint64) [2]wire.ReadLease {
	return [...]wire.ReadLease{wire.ContentsLease(ino), wire.PlaceLease(ino)}
}

// noteTag precedes all else that an answer tells of a live directory.
func (a Answer) noteTag(dir *pb.Inode) {
	if a.cache == nil {
		return
	}
	for _, lease := range leasesOfDir(dir.Ino) {
		if h := a.cache.find(a.tree, lease); h != nil && wire.TagsDiffer(h.tag, dir.Tag) {
			a.cache.drop(h)
		}
		if h := a.holding(lease); h != nil {
			h.tag = dir.Tag
		}
	}
}

// HasDir reports whether the names that are cached of a directory are of the one with a tag, or the tag is 0.
func (c *Cache) HasDir(dir ID, tag uint64) bool {
	for _, lease := range leasesOfDir(dir.Ino) {
		if h := c.holdings[treeOf(dir)][lease]; h != nil && h.tag == tag {
			return true
		}
	}
	return tag == 0
}

// TagName gives a cached name that lacks a tag that of the inode to which the shard has just said that it leads.
func (c *Cache) TagName(dir ID, name string, inode *pb.Inode) {
	if h := c.contents(dir); h != nil {
		if entry, _ := h.entry(name); entry.GetIno() == inode.Ino && entry.Tag == 0 {
			c.forgetName(h, name)
			c.addName(h, name, withTag(entry, inode.Tag))
		}
	}
}

// taggedEntries does the same for the names of a live page whose inodes have come with it.
func (a Answer) taggedEntries(page *pb.ListReply) []*pb.Entry {
	if a.tree.snapshot != 0 || !slices.ContainsFunc(page.Entries, func(entry *pb.Entry) bool { return entry.Tag == 0 }) {
		return page.Entries
	}
	tags := make(map[uint64]uint64, len(page.Inodes))
	for _, inode := range page.Inodes {
		tags[inode.Ino] = inode.Tag
	}
	entries := slices.Clone(page.Entries)
	for i, entry := range entries {
		if entry.Tag == 0 {
			entries[i] = withTag(entry, tags[entry.Ino])
		}
	}
	return entries
}

func withTag(entry *pb.Entry, tag uint64) *pb.Entry {
	return &pb.Entry{Name: entry.Name, Ino: entry.Ino, Type: entry.Type, Tag: tag}
}
