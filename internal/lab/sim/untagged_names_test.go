package sim

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// forgetting plays a crew that has been put back with its memory: it has lost a file and its name, recalls no lease, and has given the number to another.
type forgetting struct {
	wire.Network
	lost *atomic.Uint64
}

func (f forgetting) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	reply, err := f.Network.Call(ctx, address, request)
	stat, lookup, lost := &pb.StatReply{}, &pb.LookupReply{}, f.lost.Load()
	switch {
	case err != nil || lost == 0:
	case request.Method == wire.Stat.ID && proto.Unmarshal(reply.Message, stat) == nil && stat.Inode.GetIno() == lost:
		stat.Inode.Tag = realm.CopyTag(stat.Inode.Tag, 1)
		reply.Message, err = proto.Marshal(stat)
	case request.Method == wire.Lookup.ID && proto.Unmarshal(reply.Message, lookup) == nil && lookup.Entry.GetIno() == lost:
		lookup.Entry, lookup.Inode = nil, nil
		reply.Message, err = proto.Marshal(lookup)
	}
	return reply, err
}

func TestAListingGivesNoOtherInodeForACachedNameWithoutATag(t *testing.T) {
	t.Parallel()
	for _, attrs := range []bool{false, true} {
		var lost atomic.Uint64
		configure := func(config *client.Config) { config.Network = forgetting{config.Network, &lost} }
		directed(t, Options{Shards: 1, Stores: 3, Configure: configure}, func(ctx context.Context, c *Cluster, must func(error)) {
			maker, lister := c.Connect("maker"), c.Connect("lister")
			must(errors.Join(maker.FS().Mkdir(ctx, "/shot", 0o755), maker.FS().WriteFile(ctx, "/shot/kept", nil), maker.FS().WriteFile(ctx, "/shot/lost", nil)))
			snapshot, err := maker.CreateSnapshot(ctx, client.Root, "v1", client.SnapshotOptions{})
			must(err)
			must(maker.Clone(ctx, client.Place{Dir: client.Root, Name: "shot"}, snapshot, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{}))
			dir, err := maker.FS().Resolve(ctx, "/clone")
			must(err)
			kept, err := maker.FS().Resolve(ctx, "/clone/kept")
			must(err)
			var page client.Page
			for range 3 { // The first ones bring the lease.
				page, err = lister.ListNames(ctx, dir, "", 0, false)
				must(err)
			}
			if page.Entries[1].Node.Tag != 0 {
				t.Fatal("a clone's name has its tag")
			}
			lost.Store(page.Entries[1].Node.Ino)
			page, err = lister.List(ctx, dir, "", 0, attrs)
			if must(err); page.Entries[0].Node != kept || (page.Entries[0].Attr != nil) != attrs || page.Entries[1].Attr != nil {
				t.Errorf("with attributes: %v, the listing is %+v", attrs, page.Entries)
			}
			wantStale(t, map[string]error{"stat": second(lister.Stat(ctx, page.Entries[1].Node, client.Latest))})
		})
	}
}
