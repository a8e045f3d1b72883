package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Glimpse is a hint at a live file's state. It is as a rule the latest, but only Stat promises that.
type Glimpse struct {
	Node     Node
	Size     uint64
	UID, GID uint32
	Mode     uint32 // It is 0 if the shard runs a release that does not tell.

	known   save.Version // Of the contents that the client has seen.
	changed bool         // The shard has others.
}

// Shows reports whether the copy seems to have the contents of which there has been a glimpse.
func (m *Mirror) Shows(g Glimpse) bool { return !g.changed && m.Holds(Attr{version: g.known}) }

// Glance looks at many open files of the live tree, for far less than a Stat of each, and changes no cache. It calls see, from
// several goroutines, as the shards answer. It leaves out the files that are gone, and those whose shard fails or is too late.
func (c *Client) Glance(ctx context.Context, files []Node, see func(Glimpse)) {
	var written []Glimpse
	others := map[realm.Shard][]Node{}
	c.mu.Lock()
	for _, file := range files {
		if n := c.tree.Known(file.id()); n != nil && n.HasChanges() { // Its shard is behind.
			attr := c.attr(n)
			written = append(written, Glimpse{Node: file, Size: attr.Size, UID: attr.UID, GID: attr.GID, Mode: attr.Mode, known: attr.version})
		} else {
			others[file.shard()] = append(others[file.shard()], file)
		}
	}
	c.mu.Unlock()
	var calls sync.WaitGroup
	defer calls.Wait()
	for shard, some := range others {
		calls.Go(func() { c.glanceAt(ctx, shard, some, see) })
	}
	for _, glimpse := range written {
		see(glimpse)
	}
}

func (c *Client) glanceAt(ctx context.Context, shard realm.Shard, files []Node, see func(Glimpse)) {
	asked := map[uint64][]Node{} // Each is given back as it came, since the client may not know its tag.
	for _, file := range files {
		asked[file.Ino] = append(asked[file.Ino], file)
	}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(asked)), wire.MaxFilesPerGlance) {
		reply, err := ask(ctx, c, wire.Glance, shard, &pb.GlanceRequest{Header: c.sessionHeader(shard), Inos: some})
		if err != nil {
			return
		}
		for _, file := range reply.Files {
			for _, node := range asked[file.Ino] {
				see(c.glimpseOf(node, file))
			}
		}
	}
}

// glimpseOf takes Client.mu.
func (c *Client) glimpseOf(node Node, file *pb.GlanceReply_File) Glimpse {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := Glimpse{Node: node, Size: file.Size, UID: file.Uid, GID: file.Gid, Mode: file.Mode}
	if n := c.tree.Known(g.Node.id()); n != nil {
		g.known, g.changed = c.committer.VersionLocked(n), file.Generation != 0 && file.Generation != n.Record().GetGeneration()
	}
	return g
}
