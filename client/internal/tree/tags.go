package tree

import (
	"context"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ErrReused is the ESTALE of a tag that differs.
var ErrReused = fmt.Errorf("the cluster has lost a file or directory that is in use here, and given its number to another: %w", syscall.ESTALE)

// CheckTag fails if a record is of another inode than the one that is in use under its number.
// The table has one place for each number, so neither can be used until the lost one is given up.
func (t *Table[I]) CheckTag(inode I, record *pb.Inode) error {
	if inode.committed().isOtherThan(record) && inode.InUse() {
		return ErrReused
	}
	return nil
}

func (n *Inode) isOtherThan(record *pb.Inode) bool {
	return wire.TagsDiffer(n.record.GetTag(), record.Tag)
}

// Tags returns the tags of some live inodes: those that are meant, or else those of the records, or else 0.
func (t *Table[I]) Tags(inos, meant []uint64) []uint64 {
	tags := make([]uint64, len(inos))
	copy(tags, meant)
	for i, ino := range inos {
		if n, known := t.inodes[ID{Ino: ino}]; known && tags[i] == 0 {
			tags[i] = n.committed().record.GetTag()
		}
	}
	return tags
}

// LookupMeant is Lookup in the directory that has a tag, unless that is 0. It gives only the inode for which the name
// was made. A shard that has lost that one may have lost the lease on the name too, and then never recalls it.
//
// Some names are stored without a tag. The cache's copy of one is believed only once an answer of the shard has given it its inode's.
func (t *Tree[I]) LookupMeant(ctx context.Context, at Name, dirTag uint64, want Intent[I]) error {
	var name foundName
	var reused bool
	use := want.Use
	want.dirTag, want.entry, want.Use = dirTag, &name, func(n I) {
		record := n.committed().record
		lacksTag := name.tag == 0 && record.GetTag() != 0 && at.Dir.Snapshot == 0
		if reused = wire.TagsDiffer(name.tag, record.GetTag()) || lacksTag && name.isCached; reused {
			return
		} else if lacksTag {
			t.cache.TagName(at.Dir, at.Name, record)
		}
		use(n)
	}
	for ; ; want.Uncached = true {
		if err := t.Lookup(ctx, at, want); err != nil || !reused {
			return err
		} else if want.Uncached {
			return ErrReused
		}
	}
}

// foundName is what a lookup has learnt of the name itself.
type foundName struct {
	tag      uint64
	isCached bool
}

func (want Intent[I]) noteEntry(name foundName) {
	if want.entry != nil {
		*want.entry = name
	}
}
