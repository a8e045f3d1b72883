package records

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// peeked has the inodes that a command has last looked at: enough for a rename over a file.
// They go by the address of the stored value, which never changes, so none can be out of date.
type peeked struct {
	values [4]*byte
	inodes [4]*pb.Inode
	next   int
}

// Peek is Inode for a caller that does not change the result. A step checks its inodes
// several times over, and a Writer then decodes each of them once.
func (r Reader) Peek(ino realm.Ino, at realm.Position) *pb.Inode {
	v, p := r.at(inodeKind, idOf(ino), at), r.peeked
	if v == nil || p == nil {
		return decode[pb.Inode](v)
	}
	for i, known := range p.values {
		if known == &v[0] {
			return p.inodes[i]
		}
	}
	inode := decode[pb.Inode](v)
	p.values[p.next], p.inodes[p.next], p.next = &v[0], inode, (p.next+1)%len(p.values)
	return inode
}
