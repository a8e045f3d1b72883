package shard

import (
	"context"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxLastParents is how many removals a shard is sure to remember. It keeps up to twice as many, in about 2 MiB.
const maxLastParents = 1 << 15

// lastParents has the last parents of the shard's directories that were removed lately. A program can stay in such a directory, and
// its mount must know whether the kernel's ".." is right. This is only in memory, and no command's result depends on it.
type lastParents struct{ newer, older map[realm.Ino]realm.Ino }

func (p *lastParents) add(dir, parent realm.Ino) {
	if p.newer == nil || len(p.newer) >= maxLastParents {
		p.newer, p.older = map[realm.Ino]realm.Ino{}, p.newer
	}
	p.newer[dir] = parent
}

// of returns 0 for a directory that is not remembered.
func (p *lastParents) of(dir realm.Ino) realm.Ino {
	if parent, found := p.newer[dir]; found {
		return parent
	}
	return p.older[dir]
}

// lastParent confirms nothing to a caller that may see only some subtrees.
func (l *leader) lastParent(ctx context.Context, request *pb.LastParentRequest) (*pb.LastParentReply, error) {
	reply := &pb.LastParentReply{}
	_, err := l.read(ctx, uint64(realm.Live), func(r records.Reader) error {
		parent := l.machine.lastParents.of(realm.Ino(request.Dir))
		reply.Confirmed = parent != 0 && uint64(parent) == request.Parent && scopeOf(ctx, r).all()
		return nil
	})
	return reply, err
}
