package client

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These bound what one sweep asks of the metas.
const (
	maxSweptFiles     = 16 * wire.MaxFilesPerGlance
	maxSweptSnapshots = 256
)

// SweepCache frees the memory of cached data whose file has been removed or rewritten, unless that has been read since the last sweep.
// What was last read in a snapshot stays for as long as the snapshot does. Calls must not overlap.
func (c *Client) SweepCache(ctx context.Context) {
	ctx = wire.WithPriority(ctx, wire.Background)
	c.reader.Sweep(maxSweptFiles, func(sources []*reader.Source) []*reader.Source {
		isDeleted := map[uint64]bool{}
		return slices.DeleteFunc(c.goneFromLiveTree(ctx, sources), func(s *reader.Source) bool {
			if _, known := isDeleted[s.Snapshot]; s.Snapshot != 0 && !known && len(isDeleted) < maxSweptSnapshots {
				isDeleted[s.Snapshot] = c.hasLeftSnapshot(ctx, s)
			}
			return s.Snapshot != 0 && !isDeleted[s.Snapshot]
		})
	})
}

// goneFromLiveTree leaves out the sources whose shard does not answer.
func (c *Client) goneFromLiveTree(ctx context.Context, sources []*reader.Source) (gone []*reader.Source) {
	byShard := map[realm.Shard][]*reader.Source{}
	for _, s := range sources {
		shard := realm.Ino(s.Ino).Shard()
		byShard[shard] = append(byShard[shard], s)
	}
	for shard, all := range byShard {
		for some := range slices.Chunk(all, wire.MaxFilesPerGlance) {
			request := &pb.GlanceRequest{Header: c.sessionHeader(shard)}
			for _, s := range some {
				request.Inos = append(request.Inos, s.Ino)
			}
			reply, err := ask(ctx, c, wire.Glance, shard, request)
			if err != nil {
				break
			}
			generations := map[uint64]uint64{}
			for _, file := range reply.Files {
				generations[file.Ino] = file.Generation
			}
			for _, s := range some {
				if generation, exists := generations[s.Ino]; !exists || generation != 0 && generation != s.Generation {
					gone = append(gone, s)
				}
			}
		}
	}
	return gone
}

func (c *Client) hasLeftSnapshot(ctx context.Context, s *reader.Source) bool {
	shard := realm.Ino(s.Ino).Shard()
	_, err := ask(ctx, c, wire.Stat, shard, &pb.StatRequest{Header: c.sessionHeader(shard), Snapshot: s.Snapshot, Ino: s.Ino})
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE)
}

// sessionHeader takes Client.mu.
func (c *Client) sessionHeader(shard realm.Shard) *pb.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.committer.SessionLocked().Header(shard)
}

// sourceLocked returns what the file's next read is a read of.
func (f *File) sourceLocked() *reader.Source {
	if generation := f.inode.Record().GetGeneration(); f.source == nil || f.source.Generation != generation {
		f.source = &reader.Source{Snapshot: f.node.Snapshot, Ino: f.node.Ino, Generation: generation}
	}
	return f.source
}
